# The write-back of a mapped page reverted another client's bytes

**Found by** the independent test of file data, find 6.

**Symptom.** Two clients locked different records of one page, and one record got its old content back.

**Cause.** A write-back has the whole page.

**Fix.** For each page in which a locked range begins or ends, `PageBaselines` keeps what the kernel was given. Its write-back commits only the bytes
that differ.

**Test.** `MountMappingTest.WriteBackKeepsTheRecordThatAnotherMountHasLocked` failed before the fix. The report's script passes.

**Cost.** Up to two pages of memory per locked range.

**Still open.** Without a lock the whole page is committed (`KnownIssueWriteBackWithoutALockKeepsTheBytesOfAnotherMount`). No exact fix exists: the
kernel has one dirty bit per page, and `fuse_writepage_locked` copies the page. If a byte equals its cached value and another client has changed it,
the request is the same whether or not the program stored that value, and the two cases need opposite results. A lock excludes the second.
