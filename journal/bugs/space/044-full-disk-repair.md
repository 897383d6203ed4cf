# A full disk did not repair a damaged copy

- **Found by:** the independent test of redundancy, find 10.
- **Symptom:** In a full cluster a damaged copy stayed damaged.
- **Cause:** Only compaction could use the reserve.
- **Fix:** Repairs of damaged copies and missed writes may use half of the reserve (`WritePurpose`). A group that is moving to the disk may not.
- **Tests:** `ChunkDamageTest.FullDiskReplacesADamagedCopyAndRestoresAMissingOne`, which failed without the fix.
- **Cost and limits:** Repairs stop when that half, up to 2 GiB, is used, until compaction frees space.
