# Deleted space never returned on small full disks

- **Found by:** the independent stress test, find 8, and the test of redundancy, find 8.
- **Symptom:** After a third of the files on full disks of 1 GiB were deleted, writes still got `ENOSPC`.
- **Cause:** A segment's live chunks did not fit in the reserve, and space returned only with a whole segment.
- **Fix:** When an evacuation runs out of space, the compactor flushes the index and punches holes for the deleted and relocated chunks of the sparse segments. A rebuilt index omits them.
- **Tests:** `SmallDiskTest.DeletedSpaceReturnsAndARebuiltIndexHasOnlyIntactChunks`, which failed without the fix.
- **Second fix:** Chunks of up to 64 KiB are not punched. A segment is now sealed at a quarter of the reserve, so its live chunks fit. That affects disks under 8 GiB. `SmallSimulatedDiskTest.DeletedSpaceOfSingleBlockChunksReturns` failed without it.
- **Cost and limits:** Larger segments from earlier releases that have only such chunks can still keep a small disk full.
