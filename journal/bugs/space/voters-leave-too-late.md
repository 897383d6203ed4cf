# Voters left small disks too late, and new data used their margin

**Found by** eight of [10,000 seeds](../../reviews/seeds-of-0.5.0.md), which exhausted a small disk or did not finish in 600 s, and by `LeadersWithLargeDisksDoNotFillAFollower`, which failed with 3 of 36 schedules.

**Method.** Failures were too rare to compare builds. A temporary patch skipped the fault cycles, gave half of the nodes the larger disk instead of a quarter, and printed each disk's space every second.
Space is in units of 1/32 of the disk: a compaction needs 1, the margin is 2, and the disk is low on space under 4.

| Cause in the traces | Fix |
|---|---|
| A full voter fell from 7 to 2 in about 30 s, and was dropped only then. Its last writes took it to 1.5. If the cluster became full at that time, every rewrite had the minimum rate. | Under 4, a node reports its margin as soon as its log's rate would reach it within 30 s. A light load still drops no voter, which `TwoSilentNodesBesideAFullOneCauseNoError` needs. |
| Shards had three voters left, and fitted on no other node. The cluster still had a few MiB, so new data took four disks to their margin. | Such a voter makes the cluster full. |
| With a trash, nothing was written for 160 to 200 s. | [Its own entry](small-trash-delays-enospc.md) |
| Six shards each made a hole in a snapshot's file at once, 124 KiB each, which took a disk from 2 to under 1. | A large copy for a snapshot needs a part of the space above the margin that covers it. It waits for 30 s, and then gets `ENOSPC` in a full cluster. |

| Build, with the 67 seeds to 100 that have no snapshots | Exhausted | Not finished in 600 s |
|---|---|---|
| Before | 1 | 2 |
| With the first fix | 0 | 2 |
| With the first three | 0 | 1: twelve nodes that were still writing at the evacuation rate |

**Wrong guesses and rejected options.**

- The minimum rate was the suspect. It only showed that a disk had reached its margin; a second, higher rate for rewrites was designed and not built.
- Dropping every voter at 3 would cost a quorum beside a disk that another program has filled.
- An exhausted margin as soon as a disk is under 1.5 would refuse renames during a short shortage, which the documents and the checker forbid.

**Cost.** Under load, a voter leaves at up to 1 GiB instead of 512 MiB. A cluster whose shards fit nowhere refuses new data with up to a shard's size left on each disk.

**Tests.** `WriteLimiterTest.DiskThatIsLowOnSpaceReportsItsMarginBeforeWritesReachIt`, `CapacityTest.FullVoterThatCanNeitherMoveNorBeDroppedFillsTheCluster` and `MinimumWriteRateTest.LargeCopyForASnapshotLeavesTheMargin`.

**Remains.** Of ten further seeds, 115 exhausted a disk before and after these fixes. Its voters stayed for 30 s under 3, by reading because their shards had other moves, and the limit ended when the disk was out of space.
A voter that lags and needs a snapshot may still take its disk to 1, by design (probably seed 71 of the patch). The check shrinks disks after the log has chosen its segment size, so one segment of 1 MiB can take 1.4 at once (probably seed 38). A disk that another program has taken below its margin keeps the minimum rate.

`LeadersWithLargeDisksDoNotFillAFollower` passed with 40 of 40 schedules. `RandomSmallMetadataDiskTest` did not improve: it used a reserve in 2 of 45 runs, and before in 1 of 24.
Those were not traced; at 1bb0eb73 or near it, they are case 1 with `--gtest_random_seed=110` and case 0 with 140.
