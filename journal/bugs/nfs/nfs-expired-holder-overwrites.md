# An expired NFS lock holder overwrites the next holder's bytes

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

**Fix.** From feature version 4, the server accepts `CLAIM_PREVIOUS`, which new opens never use, and gives `NFS4ERR_IO` only for writing to a file that the machine may have locked.

| What the home shard keeps | Result |
|---|---|
| The locked inodes | Each bound on the list, and each forced recovery that loses rows, would allow the overwrite again. |
| **The inodes that were open for writing without a lock** | Chosen. A missing row refuses a reclaim, so rows can be dropped at any time. |

The step that purges a client's opens writes the rows, under a hash of its owner and boot verifier. They end with `RECLAIM_COMPLETE` or after seven days.
A reboot does not erase them, because it looks like a clone, whose twin may still return.

Two simpler variants failed:

- A lock's reclaim kept getting `NFS4ERR_NO_GRACE`. One shared lock on a read-only descriptor then made Linux open its remaining files anew, and another user's descriptor overwrote the next holder's bytes.
  It now gets `NFS4ERR_RECLAIM_BAD`, which loses only that lock.
- The purge ran only once per second. An evicted machine returned before it, and its unlocked files were refused. `EXCHANGE_ID` now waits for the purge if its owner has an ended client.

**Cost.** The purge reads each row before it erases it. A machine that returns after seven days, beyond the size limits, or after an expiry at feature version 3, fails all its writable descriptors, as with bb813de.

**Remains.** A lock file fences no other file, and the former holder can open the locked file anew. Both requests equal those of an unrelated process.

**Tests.** `nfs_evicted_holder_overwrites.py` fails with 0.4.0 and with the first variant. `NfsReclaim` fails with both variants.
Instead of a separate model, it runs all 16 combinations of locks and restarts of the whole cluster around two evictions.
