# After `O_TRUNC` had overlapped a write, a lock holder saw an empty file

**Found by** an independent tester (a model), in find 7 of the mount's test.

**Symptom.** Under a later lock, `sendfile` returned 0 of 100 committed bytes, in 62 of 300 rounds.

**Cause.** After the reply to the open, the kernel sets its size to 0 again without a request. Another process's write can precede that. The mount believed that the kernel still had the write's size.

**Fix.** If the file has grown before the first request of the truncating handle, the size counts as unconfirmed, so the next grant or open refreshes it. An open that is followed by its own write pays nothing.

**Test.** `MountDelayedLockFileTest.HolderHasTheSizeOfAWriteThatOverlappedATruncatingOpen` delays the reply to the open.
