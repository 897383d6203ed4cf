# A disk confirmed a copy whose deletion it had queued

**Found by** reading; it was not seen on real processes.

**Symptom.** A group leaves disk A for B, and returns. A's deletion of a chunk waits for a busy thread, while its reads work. A confirms its copy, B deletes its own, and then A's is deleted too.

**Cause.** `confirm_copy` only read the chunk. `hand_over_chunk` also checked the disk's membership only before its calls to the members, which can take seconds.

**Fix.** The store counts its pending deletions, and a confirmation of such a chunk fails. The membership is checked again in the step that queues the deletion.

**Test.** `ChunkMaintenanceTest.CopyWithAQueuedDeletionIsNotConfirmed` fails without the first part. The second has no test.

**Cost.** One element of a set per chunk while its deletion waits.
