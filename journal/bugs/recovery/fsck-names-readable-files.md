# The runbook deleted readable files that `fsck` named

- **Found by:** the third independent test of the operator's tools.
- **Symptom:** after `disk remove --accept-data-loss`, `fsck` reported `unreadable_chunk` for 790 files, of which 708 were readable. The runbook said to delete them.
- **Cause:** one finding covered a copy that a rebuild had yet to write, and lost data.
- **Fix:** `unreadable_chunk` requires that too few parts are intact or on disks that may return, including leaving members. The others are `degraded_chunk`. The runbook and `status` name the finding.
- **Tests:** `HandoverTest.FsckDoesNotReportAnUnfinishedRebuildAsUnreadable` and `FsckReportsUnreadableChunksOnlyOnceTheirDisksAreRemoved` failed without the fix.
- **Second fix:** an independent retest found that reads combine copies that are corrupt in different blocks. Such a chunk is `degraded_chunk` (`FsckDoesNotReportDamageInDifferentBlocksAsUnreadable`).
- **Cost:** scripts must know the new finding. The second fix caused [another bug](fsck-omits-lost-file.md).
