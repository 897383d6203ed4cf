# After `recover`, a schedule created a lost snapshot again

**Found by** the independent test of the operator's tools.

**Symptom.** A backup from the name of a snapshot that only the lost nodes had exited with 0, and lacked a directory.

**Cause.** The survivor's map had no record that the interval had been served.

**Fix.** The first map of a recovered controller retires the current interval of each schedule, and schedules wait for that map. From feature version 3.
An administrator can still create the name again, also by adding a schedule that the recovery has lost.

**Test.** `RecoveredScheduleTest.ScheduleDoesNotRestoreALostSnapshot` failed without the fix.

**Cost.** That interval can have no scheduled snapshot.
