# Transient read errors at startup deleted intact chunks

- **Found by:** the second independent test of the core, find 2. The fix of bug 18 introduced it, so no release has the main part.
- **Symptom:** after a power cut, the first two reads on each copy's disk returned `EIO`. All three nodes deleted the segment of a synced frame, and `status` was healthy.
- **Cause:** recovery skipped an unreadable header for good, and the segment was then removed as empty. It also took an `EIO` in the data of the last batch for a torn chunk.
- **Fix:** the index records each range that recovery skipped after a read error. Its segment is not removed, and the range is read again at doubling intervals and after each start.
  An unreadable chunk of the last batch stays indexed, and its segment is scrubbed.
- **Test:** `ChunkStoreTest.ChunksThatRecoveryCouldNotReadReturnWithTheirSector` failed in all three cases before the fix. The tester's script passes.
- **Cost and limits:** a header that stays unreadable keeps its segment file, up to 256 MiB. Until the first retry, 3 s after the start, a read finds no such copy.
  Abandoned writes in a range that becomes readable are not checked by the collector. The row is not gated by a feature version, since earlier releases read no unknown table.
  For drains, see [the last copy in an unread range](drain-loses-unread-range.md).
