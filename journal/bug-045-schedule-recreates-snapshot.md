# A schedule created a deleted snapshot again, with later content

**Found by** the independent test of snapshots, find 6.

**Symptom.** `snapshot diff --from` the recreated name omitted the files written in between, so the backup lacked them.

**Cause.** The existing snapshot was the only record that an interval had been served.

**Fix.** From feature version 3, a schedule keeps the names of its two newest deleted snapshots, also when its settings change, and does not create them. Storing the time of the last served interval was
rejected: clocks that were once ahead would stop the schedule until that time. `unschedule` forgets the names.

**Test.** `LateCommandTest.ScheduleDoesNotRestoreADeletedSnapshot` failed before the fix. The case `recreated_snapshot` of the report's script passes.
