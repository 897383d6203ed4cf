# An expired NFS lock holder overwrites the next holder's bytes (open)

**Found by** the independent test of clients, find 7.

**Symptom.** A machine with `flock` was cut off for over 120 s. A second descriptor of that file then overwrote the next holder's synced bytes, and its `fsync` succeeded.
`flock FILE command` has such a descriptor. `reelfs evict` had the same effect.

**Cause.** Linux creates a new client and reclaims its opens. After the first `NFS4ERR_NO_GRACE` it reopens all files by handle, which the server cannot tell from new opens.
It refuses only the I/O of the lock's owner, which for `flock` is one open file description (Linux 6.1, `nfs4_reclaim_open_state` and `nfs4_copy_lock_stateid`).

**Undone fix.** In bb813de, a reclaim for writing got `NFS4ERR_IO`, after which Linux fails all descriptors of that open. That refused every overwrite, but also discarded the buffered data of files without locks.
In the independent retest, a writer's `pwrite` and `close` then succeeded if another process's `fsync` had seen the error first (4 of 4 runs). That silent loss needs no lock, so it is the worse bug.

| Option | Why not |
|---|---|
| Remember the files on which an expired client had locks | The records would have no bound in time, and the refusal would hit new opens too. |
| Accept the open's reclaim, and answer the lock's with `NFS4ERR_STALE` | It spares files without locks, but misses another user's descriptor. |

**Test.** `tests/known_bugs/suspects/nfs_evicted_holder_overwrites.py` expects the failure.
