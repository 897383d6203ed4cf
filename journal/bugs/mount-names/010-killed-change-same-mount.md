# A killed `unlink` removed a frame that its mount saved later

**Found by** the independent tests of the namespace, find 2, and of histories, find 1.

**Symptom.** The rerun of a killed job opened the old inode and synced its frame. The abandoned request then removed it.

**Cause.** The mount ended the call while a copy could still run, and held back only later changes with the same kind of target.

**Fix.** A fatal signal no longer ends a request that changes the cluster, once its operation has started. That includes writes, lock changes and the
flush of an exiting process.

**Test.** `MountNameCacheTest.KilledUnlinkDoesNotRemoveALaterFrameOfItsMount` failed before the fix.

**Cost.** During an outage, such a process outlasts `SIGKILL` until the cluster answers, or until `umount -f`.

**Still open.** A program that cancels a call of the client library itself gets only the fence of `CancelledMutations`.
