# `snapshot list` understated what a snapshot holds

**Found by** the independent test of snapshots, find 5. After the deletion of a later snapshot, the oldest held "0 B", and its deletion freed 200 MiB.

**Cause.** An extent counted only if its chunk's use had ended in the epoch of its block row. After a deletion, one snapshot reads the rows of several epochs.

**Fix.** Rows are matched by the snapshot that reads them. Rows that only await their purge are skipped.

**Test.** `SnapshotAdministrationTest.HeldBytesPassToTheEarlierSnapshot`, which failed without the fix.
