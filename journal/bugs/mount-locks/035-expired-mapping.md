# An expired lock holder wrote through its mapping

**Found by** the independent test of the namespace, find 7.

**Symptom.** Its store replaced the new holder's synced data.

**Cause.** The kernel writes a page back through any mapped handle, here one of the new session.

**Fix.** While a file has a readable and writable handle that failed with its session, every write-back of it is recorded as lost, and its pages are
dropped.

**Test.** `MountLostWriteTest.ExpiredLockHolderCannotWriteThroughAnotherMapping` failed before the fix. The report's script passes.

**Cost.** Until that descriptor is closed, the stores of other processes on that mount to the file fail too.
