# Deleted space never returned on small full disks

- **Found by:** the independent stress test, find 8, and the test of redundancy, find 8.
- **Symptom:** After a third of the files on full disks of 1 GiB were deleted, writes still got `ENOSPC`.
- **Cause:** A segment's live chunks did not fit in the reserve, and space returned only with a whole segment.
- **Fix:** When an evacuation runs out of space, the compactor flushes the index and punches holes for the deleted and relocated chunks of the sparse segments. A rebuilt index omits them.
- **Tests:** `SmallDiskTest.DeletedSpaceReturnsAndARebuiltIndexHasOnlyIntactChunks`, which failed without the fix.
- **Second fix:** Chunks of up to 64 KiB are not punched. A segment is now sealed at a quarter of the reserve, so its live chunks fit. That affects disks under 8 GiB. `SmallSimulatedDiskTest.DeletedSpaceOfSingleBlockChunksReturns` failed without it.
- **Third fix:** Larger segments from earlier releases with only such chunks still kept a disk full. The batches before the first live chunk are now punched with their headers, so an evacuation frees space as it advances.
  `SmallDiskTest.DeletedSpaceOfSingleBlockChunksReturnsFromALargeSegment` failed without it. Evacuating from the end did not help a disk whose reserve an earlier pass had used.
  Punching also skips a segment with an unread range, whose chunks the index lacks (`ChunkStoreTest.PunchingKeepsAnUnreadRangeThatHasBecomeReadable`).
- **Limit:** If a node returns to an earlier release with an empty data directory during such an evacuation, that segment's chunks are repaired from other disks.
