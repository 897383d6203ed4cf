# `.snapshot` omitted a snapshot that its shard had lost

**Found by** reading, as a remainder of [an earlier fix](backup-after-recover.md).

**Cause.** A shard answers `ESTALE` both for a directory that is newer than a snapshot and for a snapshot that it never logged. The gateway took both for the first.

**Fix.** In a cluster that has been recovered, the gateway asks the shard whether it has the snapshot. If not, and the snapshot is in the confirmed map and is not older than the shard, it is listed and its lookup gives `EIO`.
Failing the listing would have hidden the intact snapshots.

**Cost.** After a recovery, one request for each snapshot that is older than the directory.

**Test.** `IncompleteSnapshotTest.SnapshotThatARecoveredShardLacksFailsDiffAndFsck`.

The unit tests above failed in a build without the fix.
