# `fstat` of a removed FIFO or `O_PATH` descriptor gave `ESTALE`

**Found by** the independent test of known issues, find 31.

**Symptom.** It failed once the inode had been reclaimed.

**Cause.** The kernel opens these without a request, so the session does not hold them.

**Fix.** The mount keeps their last attributes, and reports those with a link count of 0.

**Test.** `MountSemanticsTest.StatOfAnOpenFifoSucceedsAfterItIsReclaimed` failed before the fix.

**Second fix.** When the mount itself removes or replaces such a file, it holds the inode until FORGET, which follows the last close. A removed
working directory can be opened, and is empty. `MountSemanticsTest.LocallyRemovedFileIsHeldUntilItsPathDescriptorIsClosed` and
`MountListingTest.RemovedWorkingDirectoryIsOpenedAfterItIsReclaimed` failed before.

**Still open.** Other calls after a removal by another client or by a caller outside the daemon's PID namespace, or of a file that the kernel knows
under two names; and attribute changes and extended attributes of a removed directory. `O_PATH` and special files reach no FUSE open (Linux 6.1,
fs/open.c:839, fs/fuse/inode.c:374), and an unused dentry delays FORGET without a limit, so holding those would keep their space.
`MountKnownIssueTest.RemotelyRemovedFileIsOpenedThroughAPathDescriptor` is an expected failure.
