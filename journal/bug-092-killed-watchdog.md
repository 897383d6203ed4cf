# Calls blocked after the daemon and its watchdog were killed together

**Found by** the independent test of known issues, find 21.

**Symptom.** Callers still waited after 10 s in 5 of 16 rounds.

**Cause.** A thread in a notification waits uninterruptibly for a page, and keeps `/dev/fuse` open. Only the watchdog then aborts the connection.

**Fix.** The watchdog has its own process group, which covers the report's script.

**Test.** `MountDaemonTest.WatchdogIsOutsideTheDaemonsProcessGroup` failed before the fix.

**Still open.** A kill of both, as of their cgroup; `umount -f` ends the calls. By reading, a cloned device for notifications would not suffice:
`fuse_dev_release` ends only the requests that were read from that device, and the page can wait for an unread one.

No test shows that case. Killing a daemon that is the first process of its PID namespace blocked no caller in 24 rounds, also before the fix.
