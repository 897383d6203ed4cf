# An expired NFS lock holder overwrote the next holder's bytes

**Found by** the independent test of clients, find 7.

**Symptom.** A machine with `flock` was cut off for over 120 s. A second descriptor of that file then overwrote the next holder's synced bytes, and its `fsync` succeeded.
`flock FILE command` has such a descriptor. `reelfs evict` had the same effect.

**Cause.** Linux creates a new client and reclaims its opens. After the first `NFS4ERR_NO_GRACE` it reopens all files by handle, which the server cannot tell from new opens.
It refuses only the I/O of the lock's owner, which for `flock` is one open file description (Linux 6.1, `nfs4_reclaim_open_state` and `nfs4_copy_lock_stateid`).

**Fix.** A reclaim for writing gets `NFS4ERR_IO`, after which Linux fails all descriptors of that open. A reclaim for reading gets `NFS4ERR_RECLAIM_BAD`, which reopens that file
and continues with the next reclaim. Both apply only to open owners with Linux's prefix, because no other client was available to test. Nothing is stored, so any upgraded node does this.

| Option | Why not |
|---|---|
| Remember the files on which an expired client had locks | The records would have no bound in time, and the refusal would hit new opens too. |
| Accept the open's reclaim, and answer the lock's with `NFS4ERR_STALE` | It spares files without locks, but misses another user's descriptor. |

**Cost.** After an expiry, an eviction or `recover`, writable descriptors without a lock fail too, and their buffered data is discarded with `EIO`. So do the same user's read-only descriptors of that file.
They used to continue.

**Test.** `tests/known_bugs/suspects/nfs_evicted_holder_overwrites.py` showed 3 of 3 files overwritten without the fix. It passes with 4.1, 4.2 and `nconnect=4`.
Its first version wrongly expected every error from `fsync`; after the recovery, `pwrite` itself gives `EBADF`. The original script, which waits for the expiry, has 12 of 12 changes refused.
`NfsOpen.ReclaimGetsTheStatusAfterWhichLinuxReopensOnlyForReading` checks the statuses.

**Still open.** From the source, not reproduced: Linux does not repeat a reclaim that has timed out or lost its session, as in a second outage during the recovery. It later reopens that file by handle.
