# An unlock did not write a mapping back

**Found by** the independent test of mounts, find 3, and the independent check of histories, find 3.

**Symptom.** The next holder read old data, and the dirty page later overwrote its synced write.

**Cause.** Only the acquisition of a lock invalidated pages.

**Fix.** Every lock call first makes the kernel write the pages back, if the file has a descriptor that can be mapped for writing.

**Test.** `MountMappingTest.UnlockAndDowngradeCommitTheStores` failed before the fix. The report's script passes.

**Cost.** An unlock of such a file drops its cached pages too.
