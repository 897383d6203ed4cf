# `fstat` of a removed FIFO or `O_PATH` descriptor gave `ESTALE`

**Found by** the independent test of known issues, find 31.

**Symptom.** It failed once the inode had been reclaimed.

**Cause.** The kernel opens these without a request, so the session does not hold them.

**Fix.** The mount keeps their last attributes, and reports those with a link count of 0.

**Test.** `MountSemanticsTest.StatOfAnOpenFifoSucceedsAfterItIsReclaimed` failed before the fix.

**Still open.** Other calls on such a descriptor. Holding each inode until FORGET was rejected: after a remote removal the kernel keeps an unused
dentry without a limit, so the file's space would not return. `MountKnownIssueTest.RemovedFileIsOpenedThroughAPathDescriptor` is an expected failure.
