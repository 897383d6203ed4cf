# Removing the file that had filled the cluster freed nothing

**Found by** a second independent test of the core, find 1. A snapshot had the first 15 bytes of a log that then grew until the cluster was full.

**Cause.** [An earlier fix](069-deletion-in-full-cluster.md) postpones the reclamation of an inode whose inline data would be copied into a snapshot. That also kept all of its chunks.

**Fix.** From feature version 3, such an inode loses its blocks at once. Only the inline data and the extended attributes wait.
The inode is stale from then on; a retest noticed that a delayed NFS open could otherwise read the truncated file.

**Test.** `FullClusterSnapshotTest.RemovalFreesTheChunksThatNoSnapshotHas` failed without the fix. The report's script passes.

**During an upgrade** the removal still freed nothing, which a retest showed and release 0.3.0 does not have. Older nodes cannot read the stale mark.
Before feature version 3, an inode is therefore reclaimed whole, with the copy, if it has grown by 256 times the copy since the last snapshot that has it.
`FullClusterUpgradeTest.RemovalFreesTheChunksThatNoSnapshotHas` failed without that.
A first version accepted any modified file; an independent retest used up every reserve with it. Its script now passes.

**Open.** Files that grew less or were overwritten in place still wait for the upgrade or for space (`FullClusterUpgradeTest.KnownIssueRemoval*`).

**Replaced** by [the admission point](../../design/space-admission.md), which paces these writes instead of avoiding them.
