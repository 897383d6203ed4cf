# With `O_APPEND` from `fcntl`, records were torn and read at wrong offsets

**Found by** the independent test of file data, find 9; the independent test of mounts, find 8; and the independent check of histories, find 9.

**Symptom.** About 5% of the records of two mounts were torn, and local reads showed a record where it never was.

**Cause.** The descriptor used the page cache, which splits a write at a page boundary and keeps it at its own offset.

**Fix.** Write-only descriptors bypass the page cache. A write-back omits the bytes that such a write is changing. For a readable descriptor, the
misplaced pages are dropped before the reply.

**Test.** `MountSplitWriteTest.AppendFlagFromFcntlIsAtomicForAWriteOnlyDescriptor` and
`MountSizeOrderTest.AppendFlagFromFcntlShowsNoRecordAtTheOffsetOfTheKernel` failed before the fix. The reports' scripts pass.

**Cost.** Another descriptor reads such writes from the cluster.

**Still open.** With `O_RDWR` a record can still be torn (`KnownIssueAppendFlagFromFcntlIsAtomicForAReadableDescriptor`). `fcntl` sends no request,
`fuse_fill_write_pages` ends a request at a page without valid content, and no request says that another follows. Delaying its commit would
acknowledge an append that is not durable, and bypassing the cache would make `fuse_file_mmap` refuse shared mappings.

**Attempt.** From Linux 6.6 a descriptor that bypasses the cache can be mapped. A build in which every `O_RDWR` descriptor does so passed that test on Linux 7.3. Its cached reads of 4 KiB
fell from 860,000 to 2,500 per second at a load of 50, and older kernels gain nothing, so it was not kept. Two mounts of libfuse's `passthrough_ll` example tear the records of cached
`O_RDWR` descriptors too: 17 of 4,000 on Linux 6.1, and 1,112 on 7.3.

**Second attempt.** The same change on 6f2739c passed fsx (six instances, 53,830 operations) and 183 of 190 mount tests on Linux 7.3. It was not kept, because it loses data without any append:

- The kernel drops the pages of each write through such a descriptor, and all pages at each `mmap`. Direct I/O into a mapping is then lost
  (`OpensAndLockCallsAfterLocalChangesKeepAPinnedPage`).
- A fault waits for a running write to its page, so `StoreAfterAVisibleWriteSurvivesItsCommit` blocks.

Four other failures were of tests that need a cached read or write, and one was this bug's expected failure.
