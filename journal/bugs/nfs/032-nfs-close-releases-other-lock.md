# One NFS user's `close` released the lock of another

**Found by** the independent test of NFS, find 4.

**Cause.** Linux reuses the name of a lock owner before FREE_STATEID has arrived. The lock state was found by that name alone, and so belonged to the other open.

**Fix.** The owner id includes the number of the open, at the home shard and at the shard of the inode.

**Test.** `NfsLockState.CloseKeepsTheLockOfAnotherOpenWithTheSameLockOwner` failed without the fix. The script passes.

**Cost.** One owner conflicts with itself through two opens, which Linux does not use. LOCKT reads twice if it first meets its own lock.
