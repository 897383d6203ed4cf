# `fsck` reported intact chunks during a drain

- **Found by:** the independent test of the operator's tools, find 12.
- **Symptom:** `unreadable_chunk` findings while a working disk was drained.
- **Cause:** only the members were asked, and a successor starts empty.
- **Fix:** an intact part on a leaving member stands for the one that its successor lacks.
- **Test:** `HandoverTest.FsckAcceptsTheCopiesOfADrainingDisk`, which failed before the fix.
- **Cost and limits:** none known.
