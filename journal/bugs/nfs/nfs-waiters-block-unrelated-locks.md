# Each NFS lock waiter delayed other locks of its user by 1 s

**Found by** the second independent test of clients, find 6.

**Cause.** The server kept a blocked LOCK for 1 s, and Linux sends the first LOCK of each owner one at a time per user.

**Fix.** The wait is deleted. **Test.** `NfsCallback.BlockingLockIsDeniedWithoutAWait` failed without the fix.
