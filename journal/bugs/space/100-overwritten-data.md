# Overwritten data stayed allocated

- **Found by:** the independent test of file data, finds 11 and 12.
- **Symptom:** A file took 92 times its size on three nodes, and stripes that overlapped within one commit 2.8 times.
- **Cause:** A chunk is released only with its last byte. Windows were queued only in clusters with bulk storage, only for large files, and not if a new block had only stripes.
- **Fix:** From feature version 3 every shard has the queue. A block of any file is queued, and its window rewritten, if over half of its chunks' bytes and over 64 KiB are unused. A commit whose parts overlap queues its window.
- **Tests:** `BackgroundEncoderTest.OverwrittenPartsOfCopiesAreFreedWithoutBulkStorage` and `StripesThatOverlapWithinOneCommitAreRewritten`. Both failed without the fix.
- **Cost and limits:** Copies may still take twice their mapped size. A window that an earlier release left this way is rewritten only after its next change.
