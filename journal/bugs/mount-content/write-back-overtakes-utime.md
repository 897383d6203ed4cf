# A write-back replaced a later modification time

**Found by** the second independent test of clients, find 4.

**Symptom.** On Linux 6.1, `futimens` after `munmap` was undone in 30 of 30 files.

**Cause.** Before Linux 6.16 `munmap` does not wait for its write-backs, and neither did the setattr.

**Fix.** A setattr with a modification time waits for them.

**Test.** `MountLateWriteBackTest.DoesNotReplaceALaterModificationTime` failed on Linux 6.1 before the fix. The script passes.
