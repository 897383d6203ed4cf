# A drain gave up a last copy in an unread range

- **Found by:** the second independent retest of storage, as a lead from the code. It was reproduced in the simulation only.
- **Symptom:** after a power cut, the batch header of a file's last copy was unreadable. The disk's drain finished, and `disk safe-to-stop` and `disk remove` succeeded. The file stayed lost when the sector became readable.
- **Cause:** between the retries of the range the disk is healthy, so a comparison of the indexes ended its handovers. Its index lacks the chunks of that range.
- **Fix:** from feature version 3, a disk reports `ChunkUsage::has_unread_range`. Its handovers then end only after the audit against the metadata, and until then `disk safe-to-stop` refuses it. `status` names such a data disk while it is drained.
- **Test:** `HandoverTest.DiskWithTheLastCopyInAnUnreadRangeIsKept`. It lost the file when handovers ignored the report.
- **Cost and limits:** each move off such a disk needs an audit. If the range has a last copy and stays unreadable, the drain waits until the file is deleted.
  Only `fsck` and reads show that the file has no readable copy. Before feature version 3 the drain still finishes.
