# A split during the repair stalled `recover`, and made replicas diverge

**Found by** an independent tester (a model) of the operator's tools. `recover` did not finish in 4 of 5 runs, up to 2,063 new files were missing, and in 2 runs `fsck` reported a divergent replica.

**Cause.** A directory whose split was discarded is over the threshold, so it split again as soon as the repair had removed the old partitions. Their entries were still stored.

- The adoption logged its buckets as insertions. A replica that saw the insertion and a later erasure before one flush dropped both, so the old row reappeared only there.
- The repair's requests named entries that the split had moved. Each failed with a conflict, which was repeated for 10 s.

**Fix.**

- No split starts or continues while a recovery awaits its repair.
- A shard refuses a split into a range in which it stores any entry, because misplaced entries can exist without a recovery.
- A repair whose misplaced entry is gone fails at once, and the next scan finds it.

Overwriting the old rows would have ended the divergence, but lost the names that only they have.

**Cost.** A hot directory stays on its shards until the repair has ended. Each adoption scans for one row.

**Tests.** `DiscardedSplitTest.DirectorySplitsAgainOnlyAfterTheRepair` and `FsckRepairTest.NoSplitMovesEntriesOntoMisplacedOnes`.

The unit tests above failed in a build without the fix.
The tester's script, a race, passed in one run.
