# `status` and `safe-to-stop` counted copies whose segment files were gone

- **Found by:** the independent test of known suspects, find 8.
- **Symptom:** After two disks were restored from older copies while their nodes ran, both commands approved the replacement of the last copy.
- **Cause:** Members compared only their indexes. Segment files were checked only when a disk opened.
- **Fix:** `SegmentChecker` compares each file's size with the index: before a disk reports its incomplete groups, periodically, and before each append, which could otherwise go to a removed file. The chunks of a short file are verified and repaired as damaged ones.
- **Tests:** `ChunkDamageTest.RemovedSegmentIsReportedAtOnce`, `TruncatedSegmentIsRepairedWithoutARequest`, `LaterWriteDoesNotHideATruncation` and `NothingIsWrittenToARemovedSegment`. All failed without the fix.
- **Cost and limits:** One `open` and `fstat` per batch. A report waits at most 1 s for the check, and reuses one for ten times its duration, so on a very large disk it can be some seconds old. Wrong content of the right size is found only by reads and the scrub.
