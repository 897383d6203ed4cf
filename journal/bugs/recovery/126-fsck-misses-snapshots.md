# `fsck` missed damaged snapshots

**Found by** the independent test of suspects, find 27. `fsck` exited with 0 while every copy of a snapshot's file was corrupt.

**Cause.** It read only the live block rows, and dismissed the chunks of unlinked inodes.

**Fix.** It scans the block rows of the history too. A suspect chunk is reported if the live file or a snapshot still has it, and the finding names the newest such snapshot.

**Tests.** `SnapshotAdministrationTest.FsckReadsTheChunksOfAReclaimedFile` and `FsckReadsTheChunksOfAnUnlinkedOpenFile`, which failed without the fix.

**Cost.** `fsck` reads the data that snapshots hold. It reads and counts a chunk twice if both a live and an earlier version of its block have it.

**Remains.** Link counts, parents and partitions are checked only in the live tree.
