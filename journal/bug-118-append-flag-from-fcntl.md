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
