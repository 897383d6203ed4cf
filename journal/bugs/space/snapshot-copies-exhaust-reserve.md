# Copies of inodes for a snapshot exhaust the reserve

**Found by** a search for [other ways to exhaust the reserve](shrinking-exhausts-reserve.md).

**Symptom.** 60,000 files with tails of 2 KiB filled three disks of 400 MiB, whose margin was 80 MiB. Removing them after a snapshot hung the cluster. Larger disks were not tried.

**Cause.** Each change of an inode copies its row, with the tail, into the snapshot's history. Removals, renames and attribute changes are never refused.
A margin of 4 GiB holds about a million such removals per node, and tens of times as many without tails.

**Partial fix.** A removed file whose reclamation waits for space kept its own tail too. `reclaim_blocks` now erases it, so a removal needs that space only until
the next reclamation and compaction (`FullClusterSnapshotTest.RemovalKeepsOnlyTheSnapshotsCopyOfATail` failed before). The run above still exhausts the reserve.

**Not tried.** Refusing such changes below some level, as ZFS does, contradicts the promise that removals work in a full cluster. A separate row for the tail is a new format.

**Test.** `FullClusterSnapshotTest.KnownIssueModeChangeCopiesNoTail` shows the copy.

**Fixed** by [the admission point](../../design/space-admission.md). `SmallMetadataDiskTest` replaces the tests above.
