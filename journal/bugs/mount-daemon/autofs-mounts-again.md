# autofs mounted an expired mount again at once

**Found by** an independent test of clients. One access caused 12 mounts in 30 s with a timeout of 2 s.

**Cause.** The exiting daemon looked its mount point up, to see whether that was still its own. `AT_NO_AUTOMOUNT` does not suffice, because an indirect map has removed the directory.

**Fix.** It skips that lookup if the kernel has ended the connection.

**Test.** `GuestMountTest.ExitingDaemonTriggersNoAutomount` failed before the fix.
