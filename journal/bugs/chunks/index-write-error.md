# One write error of the chunk index disabled all data disks of a node

- **Found by:** the independent test of maintenance procedures, find 2.
- **Symptom:** After one failed write to the index, no data disk of the node stored a chunk. A rebuild filled them with unindexed segments, and clients got `ENOSPC`.
- **Cause:** RocksDB stays read-only after a background error, and only the metadata store ended the process for that.
- **Fix:** An I/O error in a commit or flush of the index ends the process, whose restart replays the segments. Corruption marks the metadata disk as failing. A batch that cannot be indexed is truncated.
- **Tests:** `DataDiskTest.WriteErrorOfTheIndexEndsTheProcess` and `ChunkStoreTest.WritesThatCannotBeIndexedTakeNoSpace`. Both failed without the fix.
- **Cost and limits:** Such an error costs a restart of the node. The branch for corruption has no test.
