# A schedule created a deleted snapshot again, with later content

**Found by** the independent test of snapshots, find 6.

**Symptom.** `snapshot diff --from` the recreated name omitted the files written in between, so the backup lacked them.

**Cause.** The existing snapshot was the only record that an interval had been served.

**Fix.** From feature version 3, the catalog keeps the names of each schedule's two newest deleted snapshots, which are not created again. Storing the time of the last served interval was
rejected: clocks that were once ahead would stop the schedule until that time. The first fix kept the names in the schedule, so `unschedule` and `schedule` brought the bug back, as a second test of the operator's
tools found. Now 32 names of removed schedules are kept too.

**Test.** `LateCommandTest.ScheduleDoesNotRestoreADeletedSnapshot` and `ResumedScheduleDoesNotRestoreADeletedSnapshot` failed before their fixes. The case `recreated_snapshot` of the report's script passes.
