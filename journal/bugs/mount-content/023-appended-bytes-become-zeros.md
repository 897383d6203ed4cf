# Another client's appended bytes became zeros

**Found by** the independent test of mounts, find 4.

**Symptom.** After a local write or `fallocate` beyond the end they read as zeros, and `msync` stored those. `ftruncate` did the same.

**Cause.** The reply raised the kernel's size over the padding of the cached last page.

**Fix.** The page is dropped before the reply. The call itself may have that page locked, in which case it has no valid content, so the wait ends when
`/proc` shows the invalidating thread blocked in ten successive polls. The kernel blocks write-back during a truncation, so the write-back that
follows one omits the zeros of the padding.

**Test.** `MountMappingTest.ExtensionKeepsWhatAnotherMountHasAppended` failed before the fix. `WriteBehindTheEndOfAnEvictedPageReturns` covers the
locked page. The report's script passes.

**Cost.** A write that has the page locked waits at least 2 ms, or 1 s without `/proc`.

**Still open.** The mount cannot tell who holds a page lock. If another invalidation is preempted with it during all ten polls, a read can see the old
page until that continues.
