# A mount's lock stayed held after its process had exited

**Found by** the independent test of access control, find 3.

**Symptom.** The process exited between `export remove` and `export add`, and its locks were held 100 s later.

**Cause.** The gateway refused the unlock, and the mount does not repeat it.

**Fix.** An unlock and the end of a session need only the proof of the session.

**Test.** `ExportChangeTest.ClientWithoutAnExportCanOnlyReleaseItsLocks` failed before the fix.
