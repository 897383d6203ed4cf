# Writes that waited in a gateway got a stale epoch

- **Found by:** the independent stress test, find 2.
- **Symptom:** 30 NFS clients sent 480 MiB to a node that stores 16 MiB/s, beside a file that was being overwritten. After 113 MiB every commit was refused.
- **Cause:** The gateway took the epoch before the write waited for the lane's window, and the rewrite joined the end of the queue.
- **Fix:** A write waits for the window once, and takes its epoch afterwards (`PendingWrites`). If writes take over 4 s, or a background write has waited, it takes a correspondingly later epoch, which the shard accepts and does not collect. The same load now took 31 s and 481 MiB.
- **Tests:** `WriteBacklogTest.QueuedWritesGetRecentEpochsAndAbandonedOnesAreDropped` failed without the fix. `FramesAreCommittedIfEachWriteOutlastsItsEpoch` did not end without it, and was stopped after 280 s.
- **Cost and limits:** If a chunk with a later epoch is overwritten or abandoned, its space returns up to 32 epochs later. A rewrite after a refused commit has no priority.
