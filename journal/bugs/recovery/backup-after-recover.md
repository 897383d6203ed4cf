# After `recover`, the incremental backup missed changes

**Found by** the independent test of maintenance procedures, find 5. A node was down during `snapshot create`, and was later the survivor of some shards.
The backup from that snapshot exited with 0, and 11 or 17 of 60 frames kept their old content.

**Cause.** The recovered shards had never logged the snapshot, so they kept no history. `snapshot diff` took no history for no change.

**Fix.** `find_incomplete_snapshots` compares the catalog with the snapshots that each shard has logged. `snapshot diff` refuses an incomplete snapshot,
before and after the comparison. `fsck` reports `incomplete_snapshot`, and `snapshot list` names it. It is not deleted, because its other files can still be restored.
From feature version 3 a snapshot records its shard count, which tells a shard that lost it from one that was added later.

**Test.** `IncompleteSnapshotTest.SnapshotThatARecoveredShardLacksFailsDiffAndFsck`, which failed without the fix.

**Cost.** Two row reads per shard and check. An older snapshot has no shard count. If the first shard that was added after it has been recovered, it is reported although it is intact.

**Remains.** The `.snapshot` of a directory on such a shard omits the snapshot without an error.
