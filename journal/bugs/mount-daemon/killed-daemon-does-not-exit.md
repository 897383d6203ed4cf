# A killed daemon did not exit during the removal of an open file

**Found by** `NoUnreadChangeAppliesAfterTheDaemonHasDied`, which hung on Linux 6.18. It was then changed to close its file first.

**Symptom.** While the file's node was paused, one thread of the daemon remained. It kept the sockets open, so the node could still read the removal.

**Cause.** From the start of the removal, that thread waited for the file's inode lock, to learn when the kernel has decremented its link count. No signal ends that wait.
The caller has the lock until the supervisor has [fenced the removal](../mount-names/change-after-daemon-death.md), which needs the node.

**Fix.** The wait begins when the removal has its result. The caller still has the lock then.

**Test.** That test has its original workload again. It timed out without the fix.

**Remains.** Any other notification that waits for a call has the same effect: for the lock of a page, a file or a directory. The daemon then exits when the fence is stored, after at most 5 minutes.
No change applies after its call has failed. `MountDeadDaemonTest.KnownIssueKilledDaemonExitsDuringABlockedInvalidation` is an expected failure.

| Option, not built | Why not |
|---|---|
| Send notifications from child processes that share the daemon's memory | A read of a cached `O_RDWR` file sends one, and would pay for a process. |
| Give those threads a descriptor table without the sockets | It does not end the process, and their copies of the device would keep an orderly unmount from closing it. |
| The supervisor fails the blocked calls | The holder of such a lock can be the unfenced change itself. |
