# A truncation got `ENOSPC` in a full cluster

- **Found by:** a review of [an earlier fix](069-deletion-in-full-cluster.md), which caused it.
- **Symptom:** a log whose first bytes were in a snapshot could not be truncated after it had filled the cluster.
- **Cause:** shortening the inline row copies it into the snapshot's history, which needs space.
- **Fix:** from feature version 3, such a truncation lowers only `inline_size`, and readers ignore the rest of the row. Before that, it copies the row if it
  [may free chunks](removal-frees-nothing-in-full-cluster.md). The history checker no longer allows `ENOSPC` for truncations.
- **Tests:** `FullClusterSnapshotTest.TruncationFreesChunksAndCopiesNoContent`, `WriteAfterATruncationShowsNoTruncatedBytes` and `FullClusterUpgradeTest.TruncationFreesTheChunksThatNoSnapshotHas` failed without the fix.
  Random seeds force the new path.
- **Second fix:** an independent retest showed that the hidden bytes kept a cluster full. Table 46 now queues such rows, and the leader trims them once that needs no copy or has space
  (`FullClusterSnapshotTest.TruncatedContentIsFreedWithTheSnapshot`). The retest's script passes.
- **Open:** before feature version 3, a truncation that would free little is still refused (`FullClusterUpgradeTest.KnownIssue*`).

**Replaced** by [the admission point](../../design/space-admission.md), which paces these writes instead of avoiding them.
