# An expired lock holder wrote through its mapping

**Found by** the independent test of the namespace, find 7.

**Symptom.** Its store replaced the new holder's synced data.

**Cause.** The kernel writes a page back through any mapped handle, here one of the new session.

**Fix.** While a file has a readable and writable handle that failed with its session, every write-back of it is recorded as lost, and its pages are
dropped.

**Test.** `MountLostWriteTest.ExpiredLockHolderCannotWriteThroughAnotherMapping` failed before the fix. The report's script passes.

**Cost.** The stores of other processes to the same pages fail too. [Later opens](bug-new-expired-holder-fails-later-stores.md) get their own pages.
