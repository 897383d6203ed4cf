# A finite burst of frames on slow disks was never stored

- **Found by:** the independent stress test, find 1.
- **Symptom:** Twelve mounts each wrote 16 MiB to disks that take 8 MiB/s. After 96 s no frame was stored, and each disk had written 767 MiB.
- **Cause:** A chunk call timed out after a fixed 4 s. The member still executed it, and the retry was a new chunk at the end of the member's queue.
- **Fix:** `MemberWriter` waits while an earlier write to that disk is answered, the link sends, or the member reports that the chunk is queued and its queue moves (method 216, feature version 3). A chunk that a full queue refuses is sent again to that member alone. The timeouts of writes and reads double for a disk when they expire. A gateway drops a queued write that its client has abandoned, such as a hedge. The burst now took 28 s and 225 MiB.
- **Tests:** `ChunkBacklogTest`. Its cases failed without the fix, except `WriteToHungDisksFailsWithinFiveSeconds`, which guards the old behaviour. No test has a backlog of stripes or repairs; they use the same writer and reader.
- **Cost and limits:** After repeated timeouts, a call to a disk that hangs can wait up to 128 s instead of 4 s, if no other member can serve it. A member still executes a queued chunk whose writer has given up.
- **Still open:** With seven nodes, data disks, 4+2 and 3 MiB/s per node, 4 of 24 frames of 16 MiB were stored after 200 s; they need about 30 s. A batch then outlasts the timeout, so writes fail for lack of visible progress, stripes fall back to copies, and one failed copy wastes its whole upload. An attempt that counted pieces of batches as progress, awaited late fragments, and kept waiting while no other group was responsive stored 5 of 24 in 100 s, and was not kept.
