# A lengthened schedule created an expired snapshot again

**Found by** the independent test of the operator's tools.

**Symptom.** After `--every 1h` became `--every 1d`, the name for midnight was created again with later content. A backup from that name omitted files and exited with 0.

**Cause.** The fix of bug 45 kept two deleted names, but a longer interval can begin at any older one.

**Fix.** An interval is served if a current or retired name of the schedule is anywhere in it.

**Test.** `LateCommandTest.LengthenedScheduleDoesNotRestoreAnExpiredSnapshot` failed without the fix.

**Cost.** The first snapshot after such a change is that of the next interval.
