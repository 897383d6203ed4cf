# Waiters on one file's locks caused continuous elections

**Found by** the independent stress test, find 4.

**Symptom.** With 8,000 locks and 4,000 waiters on one file, a run had over 100 elections.

**Cause.** Each change woke every waiter, and each decoded and searched the whole lock row, in one iteration of the event loop that also carries Raft.

**Fix.** `LockReader` coalesces the reads of an inode's locks, so a wakeup decodes the row at most twice. A waiter whose previous conflict is still held finds that by a binary search.

**Cost.** A lock test that arrives during another one of that inode waits for up to two confirmation rounds instead of one.

**Test.** `LockWaiterTest.WaitersShareTheDecodingOfTheLocks` failed before the fix. The report's script passes.
