# A move off a full disk can fill the last disk with space

- **Found by:** `FullRackTest.ClientWritesThroughoutARebuildThatDoesNotFitItsRack` under other schedules. At bc4610e, `--gtest_random_seed` 3, 12, 15 and 27 of 0 to 30 get `ENOSPC`.
- **Cause:** all four were traced, with each disk's space and each move. The rebuild leaves a margin of 5 or 10%, and the client's writes use that up on one disk. Its members then move to a
  disk that needs to keep only more space than the source. With that disk full too, no group is writable, while 20 to 40 MiB of the 500 await compaction.
  The test's disks of 100 MiB make this likely: a disk with less than 4 MiB counts as full, and one member has up to 18 MiB.
- **Failed attempts:** a margin for the destination of such a move. With 4 MiB, 3 of 31 schedules failed. With the member's size, at most 5% of the disk, 3 failed, and with at most 10%, 2.
  None was kept: a margin also leaves space unused in a full cluster.
- **Test:** `GroupPlannerTest.KnownIssueMoveOffAFullDiskLeavesSpaceForWrites`.

**Fixed** by [the admission point](../../design/space-admission.md), which counts the space that is about to return. The test is now a regression test.
