# A restarted NFS job and a mount held one exclusive lock

**Found by** the second independent test of clients, find 1.

**Cause.** The server kept a blocked LOCK for up to 1 s, and granted it after its process was killed. Linux undoes that with LOCKU (`nfs4_lock_release`), under an owner that the next process reuses.

**Fix.** The wait is deleted. A blocked lock is denied at once and notified.

**Test.** `NfsCallback.BlockingLockIsDeniedWithoutAWait` failed without the fix.

**Cost.** An NFS waiter needs a callback and a new request, so native waiters usually get a released lock first.

**Remains.** The same race in the client while a LOCK is in flight, which a failover prolongs. Its LOCKU is a valid request of the same owner, so no server can refuse it.

**[Controls](../../reviews/linux-controls-nfs.md).** With the LOCK's reply delayed, two machines held the lock in 5 of 5 rounds with reelfs, NFS-Ganesha and knfsd. `nfs_client_limits.py` expects that failure.
