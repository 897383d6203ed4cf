# A finite burst of frames on slow disks was never stored

- **Found by:** the independent stress test, find 1.
- **Symptom:** Twelve mounts each wrote 16 MiB to disks that take 8 MiB/s. After 96 s no frame was stored, and each disk had written 767 MiB.
- **Cause:** A chunk call timed out after a fixed 4 s. The member still executed it, and the retry was a new chunk at the end of the member's queue.
- **Fix:** `MemberWriter` waits while an earlier write to that disk is answered, the link sends, or the member reports that the chunk is queued and its queue moves (method 216, feature version 3). A chunk that a full queue refuses is sent again to that member alone. The timeouts of writes and reads double for a disk when they expire. A gateway drops a queued write that its client has abandoned, such as a hedge. The burst now took 28 s and 225 MiB.
- **Tests:** `ChunkBacklogTest`. Its cases failed without the fix, except `WriteToHungDisksFailsWithinFiveSeconds`, which guards the old behaviour. No test has a backlog of repairs; they use the same reader.
- **Cost and limits:** After repeated timeouts, a call to a disk that hangs can wait up to 128 s instead of 4 s, if no other member can serve it. A member still executes a queued chunk whose writer has given up.
- **Stripes:** With seven nodes, 4+2 and 3 MiB/s per node, 4 of 24 frames of 16 MiB were stored after 200 s. A data disk's batch outlasted the timeout, and a stripe with a late fragment was written again as copies.
  A batch is now written in pieces of 4 MiB, which count as progress. If the majority took over 1 s, a stripe's other fragments are awaited while they progress. That burst then took 46 s, and three times its size 95 and 119 s.
  `ChunkBacklogTest.DataDiskReportsProgressWithinABatch` and `StripeClientTest.OverloadedDisksGetNoCopiesInPlaceOfALateStripe` failed before. A hard disk now waits four times per batch; that cost was not measured.
- **Still open:** At 1 MiB/s a piece takes the whole timeout, the disks count as stalled, and writers use copies on the metadata disks. If those are fast, the burst ends in 66 s. If they share that rate, no frame was stored in 200 s
  (`tests/known_bugs/stress/stripe_backlog_never_drains.py`). Pieces of 1 MiB stored 24 frames in 205 s and 20 in 200 s, but only move the limit and add twelve waits per batch, so they were not kept.
  Pieces that followed the disk's latency stored 1 frame in 255 s.
  The rate is the trigger, and one writer suffices: in an independent retest, one writer at a time stored 1, 1 and 3 of 12 frames in 100 s. The script's control therefore runs at 3 MiB/s.
  It stored 12 of 12 frames in 29 s, against 0 in 100 s at 1 MiB/s (one run each). CI does not run the control.
  Repeating an expired upload, instead of writing its ranges singly, changed nothing: 0 of 12 frames in 100 s (one run).

## A further attempt at 1 MiB/s

A trace showed the order: the first piece of 4 MiB makes every data disk count as stalled and exceeds the writers' timeout. They write copies to the metadata disks, which then stall too.
Pieces that follow the latency react only after that first piece.

| Build | Frames of 12 in the script's 100 s |
|---|---|
| Before | 0 |
| The controller reports data disks as slow if most are stalled | 0: the writers' timeout still expires |
| Pieces of 512 KiB, alone and with that rule | 12, in 82 s each |
| Kept: 512 KiB after an idle period or a latency of 2 s, and 4 MiB again below 400 ms | 12 in 81 s, 12 in 93 s, and 7, on a loaded machine |

The backlog now drains, but takes twice the 41 s that the disks need. By the stored bytes, nearly every stripe is written twice, presumably because a first upload outlasts its write epoch. The script therefore stays.
A hard disk waits eight times as often in the first second after 10 s without writes; that was not measured. `WriteBackLimiterTest.DataDiskGetsLargePiecesOnlyWhileItIsKnownToBeFast` tests the rule.
