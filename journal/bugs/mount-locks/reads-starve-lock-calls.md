# 256 unanswered reads or writes starved the lock calls of other files

**Found by** the independent retest of file data on mounts, find 2.

**Symptom.** Beside 300 `O_DIRECT` readers, the unlock of an `O_RDWR` file took 21 s. Beside a large `msync`, a lock call took 8 s.

**Cause.** To collect a file's write-backs, the mount waited until the kernel's queue of background requests had to be empty. It counted direct reads and
ordinary writes, which never enter that queue.

**Fix.** Only page cache reads, write-backs and releases count. From Linux 6.16 an invalidation itself waits for the write-back of its pages, so the
mount omits the wait for the queue after one.

**Test.** `MountUnavailableFilesTest.BlockedDirectReadsDoNotDelayTheLockOrRenameOfAWritableFile` failed at 4f340a8. Both scripts pass on Linux 7.3.
The `msync` case has no regression test.
The boundary is commit 0c58a97f919c, "fuse: remove tmp folio for writebacks and internal rb tree", in the maintainer's pull request `fuse-update-6.16`.

The limit is now the highest that the kernel grants to any daemon, 334 per GiB of memory. A file still has at most 256 active write-backs, and the others wait
in the daemon with a copy of their data. `BlockedReadAheadsDoNotDelayTheLockOrRenameOfAWritableFile` failed before that.
A retest measured 17 s for an unrelated read behind a prefetch of 400 MiB, so a file also has at most 32 MiB of active page cache reads.

A lock call now uses `fdatasync` on a descriptor of the daemon, which waits only for that file's write-backs. `ReadsAtTheBackgroundLimitDoNotDelayALockCall` fails at dadb3ca on Linux 6.1.

**Remains.** `fdatasync` takes the inode lock, which `rename`, `link`, seeks and writes hold. At the new limit they still wait before Linux 6.16, because the kernel does not show whose
write-backs it has queued. On every kernel, so does the rename of a directory with a writable descriptor below it, and any call that has dirty pages to write.
`KnownIssueReadsAtTheBackgroundLimitDoNotDelayARename` is the expected failure for the rename; with half of its reads, the rename finishes.
