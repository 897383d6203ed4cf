# A full cluster refused the mark of a lost write

**Found by** reading, when the soak model learned of [the marks](../../design/loss-marks.md).

**Cause.** The mark was admitted as a rewrite. It waited for the write rate, and got `ENOSPC` for a snapshot's file without a margin. A later rename could then publish the damaged file.

**Fix.** The mark neither waits nor is refused. It rewrites one inode row, which still counts against the rate of later changes.

**Test.** `FullClusterSnapshotTest.LossMarkNeedsNoMargin`.
