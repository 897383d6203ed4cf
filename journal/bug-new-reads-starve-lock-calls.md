# 256 unanswered reads or writes starved the lock calls of other files

**Found by** the independent retest of file data on mounts, find 2.

**Symptom.** Beside 300 `O_DIRECT` readers, the unlock of an `O_RDWR` file took 21 s. Beside a large `msync`, a lock call took 8 s.

**Cause.** To collect a file's write-backs, the mount waited until the kernel's queue of background requests had to be empty. It counted direct reads and
ordinary writes, which never enter that queue.

**Fix.** Only page cache reads, write-backs and releases count. From Linux 6.16 an invalidation itself waits for the write-back of its pages, so the
mount omits the wait for the queue after one.

**Test.** `MountUnavailableFilesTest.BlockedDirectReadsDoNotDelayTheLockOrRenameOfAWritableFile` failed at 4f340a8. Both scripts pass on Linux 7.3.
The `msync` case has no regression test. Linux 6.16 as the boundary was not tested, only 6.1 and 7.3.

**Remains.** Before Linux 6.16, 256 unanswered write-backs or page cache reads still delay these calls, because the kernel does not show whose
write-backs it has queued. On every kernel they delay the rename of a directory with a writable descriptor below it.
