# A store to a mapping reverted a concurrent write to the same page

**Found by** the independent retest of file data on mounts, find 1. The hole punch was one of its leads.

**Symptom.** On one mount and without a fault, an acknowledged `O_SYNC` write was replaced by the previous content.

**Cause.** The kernel unlocks the pages of a write before it sends the request. An open or a lock call drops such a page, a fault reads its old
content, and a store to another byte makes the kernel write all of it back. Since 982d96f a synchronous write bypasses the write buffer, so reads no
longer waited for its commit. For every write, the same could happen before its request arrived. A hole punch leaves its pages unchanged until the reply.

**Fix.** A read that fills pages waits for an overlapping write. Where another thread has read before the request, and in the range of a hole punch,
write-backs omit the changed bytes until the pages are dropped and their write-backs have arrived.

**Test.** `MountConcurrentStoreTest` (two tests) and `MountSplitWriteTest.StoreToARefilledPageDoesNotRevertTheWrite` failed at 4f340a8. They and the
report's script pass on Linux 7.3 and 6.1.

**Cost.** A store to the very bytes of a write or hole punch that has not returned could be overwritten by it, until [a later fix](write-discards-later-store.md).
The wait for the invalidation is still that
of `wait_unless_blocked`, which ends by a heuristic.
