# At 1,024 snapshots a schedule stopped

**Found by** the independent test of maintenance procedures, find 7. With 1,023 manual snapshots, a schedule with `--keep 1` never replaced its snapshot, and `status` said nothing.

**Cause.** The limit counted the snapshot that the new one replaces. A failure was only logged.

**Fix.** A schedule that has all the snapshots that it keeps may always create one; the same change of the map deletes its oldest.
`status` names a scheduled snapshot that is 30 s late, whatever the cause. That does not lower the health, because it costs no redundancy.

**Test.** `SnapshotCoordinatorTest.ScheduleRotatesAtTheMaximumCount` and `SnapshotAdministrationTest.StatusNamesAnOverdueSchedule`, which failed without the fix.
