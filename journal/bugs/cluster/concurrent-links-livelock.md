# Concurrent hard links to one file stopped completing

**Found by** the second independent test of the core, find 2.

**Symptom.** Of 8,000 NFS clients that each linked one texture into their own directory, at most 125 were answered within a minute.

**Cause.** Every attempt reserved the file's inode. The queue was longer than the reservations' timeout of 500 ms, and each arrival scanned it, so the shard did little else. Unlinks had the same cause.

**Fix.** A coordinator repeats one attempt per changed inode at a time, and queues the others. An inode's shard therefore has at most one reservation per shard.

**Test.** `ContentionTest.LinksAndUnlinksOfOneFileNeedFewAttemptsEach` failed before the fix, with eight repetitions per call. In the report's script, all 8,000 links took 13.5 s.
