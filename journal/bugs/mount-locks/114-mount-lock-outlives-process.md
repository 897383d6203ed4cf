# A lock of a mount stayed held after its process had exited

**Found by** the independent test of access control, find 3.

**Symptom.** The holder exited while its export was removed, and the lock never ended.

**Cause.** The refused release was not repeated.

**Fix.** `InodeLocks` repeats it every 2 s until it succeeds or the session ends.

**Test.** `OpenFileTest.RefusedReleaseOfAClosedFileIsRepeated` failed before the fix. The report's script passes.
