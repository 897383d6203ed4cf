# An NFS lock stayed held after its process had exited

**Found by** the independent tests of NFS, find 5, and of access control, find 3.

**Causes.** Concurrent changes of one owner reached the shard of the inode and the home shard in opposite orders, so the copy that CLOSE uses was empty. The other order released a lock that the client held.
Without an export, LOCKU and CLOSE failed in PUTFH.

**Fix.** A change is recorded only if no other was since its preparation. Otherwise it gets NFS4ERR_OLD_STATEID, and Linux repeats it (`nfs4_lock_done`, `nfs4_locku_done`).
An overtaken lock stays in the copy, so CLOSE releases it in any case. LOCKU, CLOSE, OPEN_DOWNGRADE and FREE_STATEID need no export.

**Tests.** `NfsLockState.LockWithTheHighestSequenceIsHeld`, `UnlockWithTheHighestSequenceLeavesNoLock` and `NfsRecordedOutcome.ClientWithoutAnExportCanOnlyReleaseItsState` failed without the fix. Both scripts pass.

**Cost.** Threads that change the locks of one owner concurrently repeat some requests.
The front end now does that; see `bugs/nfs/killed-nfs-threads-leave-lock.md`.
