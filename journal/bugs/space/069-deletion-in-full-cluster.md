# Removing small files in a full cluster with a snapshot stopped every node

**Found by** the independent test of snapshots, find 1.

**Symptom.** The disks went to 0 bytes free, `snapshot delete` failed, and the nodes did not start again.

**Cause.** Reclaiming a file copies its rows into the snapshot's history, including up to 64 KiB of content. Only a later compaction frees the original. Nothing checked the space.

**Fix.** While the cluster or the leader's disk is full, an orphan whose content or extended attributes would be copied stays an orphan. A hole or attribute removal that would copy them
gets `ENOSPC`.

That alone would never have freed the space under a schedule, because each newer snapshot would copy the orphan too. So an inode that has a link in no snapshot is now erased without history. That also ends
a lead of the same report: a snapshot no longer holds the space of a file that was removed just before it.

**Limit.** An unlink still copies the entry and the inode's row, and is not refused. Those are a few hundred bytes, or up to 16 KiB for a file with a tail, from a margin of 4 GiB per node.

**Test.** Both cases of `FullClusterSnapshotTest` failed without the fix. The report's script passes.

**Replaced** by [the admission point](../../design/space-admission.md), which paces these writes instead of avoiding them.
