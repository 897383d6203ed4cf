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

**Attempt.** A build with a baseline for every page passed that test, but lost synced stores. After two mounts had synced `shot010_v001`, `shot250_v007` and
`shot010_v002` in turn, the file had `shot250_v002`. It was not kept. Two mounts of libfuse's `passthrough_ll` example revert the bytes too, on Linux 6.1 and 7.3.

## Later finds

The second independent test of clients found both. Both tests failed before their fix, and both scripts pass.

- Find 6: a page that another thread read during a partial unlock had no baseline, and reverted the next holder's record. The baseline now exists before
  the lock changes (`MountRecordLockTest.PageThatIsReadDuringAPartialUnlockKeepsTheReleasedRecord`).
- Find 3: any lock in a page caused the loss of the attempt above, for unlocked bytes. Now only an exclusive lock does, which needs the baseline
  (`KnownIssueOnlyAnExclusiveLockHidesTheStoreOfAnOutdatedValue`).

The second retest of file data found that the first of these fixes also gave a baseline to a lock call that only waited. Now only an unlock adds one in advance.
`WaitingLockCallHidesNoStore` failed before, and the script passes.

The third retest found that a close during that unlock freed the baseline again, in 12 of 558 rounds on Linux 6.1. The unlock now keeps it.
`PageBaselinesTest.CloseDuringAPartialUnlockKeepsItsPage` fails without that, and the script passes on both kernels.

## The store beside an exclusive lock

`KnownIssueOnlyAnExclusiveLockHidesTheStoreOfAnOutdatedValue` and `WriteBackKeepsTheRecordThatAnotherMountHasLocked` both write back an unlocked byte with its cached value, and need opposite results.
The baseline stays, because the bug without it is worse: programs that lock every record lose synced ones. The remaining loss needs an unlocked store of the value that the mapping already shows, to a byte that
another client has changed since the lock call.
