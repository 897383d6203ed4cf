# Calls blocked after the daemon and its watchdog were killed together

**Found by** the independent test of known issues, find 21.

**Symptom.** Callers still waited after 10 s in 5 of 16 rounds.

**Cause.** A thread in a notification waits uninterruptibly for a page, and keeps `/dev/fuse` open. Only the watchdog then aborts the connection.

**Fix.** The watchdog has its own process group, which covers the report's script.

**Test.** `MountDaemonTest.SupervisorIsOutsideTheDaemonsProcessGroup` failed before the fix.

**Still open.** A kill of both, as of their cgroup or PID namespace; `umount -f` ends the calls. `GuestMountTest.KnownIssueCallsFailAfterTheDaemonIsKilledWithItsSupervisor`
is an expected failure on Linux 6.1. On Linux 7.3 the same steps blocked no caller.

**Attempt.** Each notification ran in a thread whose only descriptor was a clone of the device. That test's caller still blocked. `fuse_dev_release` ends only the
requests that were read from that device, and aborts the connection only for the last one (Linux 6.1, fs/fuse/dev.c:2200). The other callers of `fuse_abort_conn`
need a surviving process. Moving the watchdog to another cgroup was not tried: it would leave the limits that the administrator has set, and not help in a container.
