# Removing the file that had filled the cluster freed nothing

**Found by** a second independent test of the core, find 1. A snapshot had the first 15 bytes of a log that then grew until the cluster was full.

**Cause.** [An earlier fix](bug-069-deletion-in-full-cluster.md) postpones the reclamation of an inode whose inline data would be copied into a snapshot. That also kept all of its chunks.

**Fix.** From feature version 3, such an inode loses its blocks at once. Only the inline data and the extended attributes wait.
The inode is stale from then on; a retest noticed that a delayed NFS open could otherwise read the truncated file.

**Test.** `FullClusterSnapshotTest.RemovalFreesTheChunksThatNoSnapshotHas` failed without the fix. The report's script passes.

**Limit.** A truncation into that inline data still gets `ENOSPC` in a full cluster.

**Open.** Until an upgrade is complete, the removal still frees nothing, which a retest showed and release 0.3.0 does not have
(`FullClusterUpgradeTest.KnownIssueRemovalFreesTheChunksThatNoSnapshotHas`). Older nodes cannot read the stale mark. Erasing the blocks without it
would allow the truncated read, and reclaiming the whole inode would again copy rows on full disks. Neither was built.
