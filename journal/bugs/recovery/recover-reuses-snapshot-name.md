# After `recover`, a schedule created a lost snapshot again

**Found by** the independent test of the operator's tools.

**Symptom.** A backup from the name of a snapshot that only the lost nodes had exited with 0, and lacked a directory.

**Cause.** The survivor's map had no record that the interval had been served.

**Fix.** The first map of a recovered controller has the recovery's time. Schedules wait for that map, and skip that time's interval. From feature version 3.
An administrator can still create the name again. The first fix retired only the names of the survivor's schedules, and the independent retest added a lost schedule again.

**Test.** Both cases of `RecoveredScheduleTest` failed before their fixes.

**Cost.** That interval can have no scheduled snapshot, also of a new schedule.
