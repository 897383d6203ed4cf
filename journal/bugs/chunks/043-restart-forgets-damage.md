# A restart forgot the damage that reads had found

- **Found by:** the independent test of redundancy, find 9.
- **Symptom:** Fragments that were logged as damaged were not rebuilt after a restart, and `status` was healthy.
- **Cause:** The damaged chunks were only in memory, in lists that also dropped what did not fit.
- **Fix:** The first failed read of a segment stores it as suspect before it returns. Suspect segments are verified when a store opens and after a list has overflowed. A group is incomplete from the first failed read, and all groups of a disk while it has an unverified segment.
- **Tests:** `ChunkDamageTest.DamageIsReportedAndRepairedAfterAPowerCut`, which failed without the fix. The overflow has no test.
- **Cost and limits:** After a restart, `status` is degraded until the suspect segments have been read.
