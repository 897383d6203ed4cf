# A full voter exhausts its disk while the cluster has space

**Found by** CI: `FullVoterKeepsItsReserveWhileTheClusterHasSpace` failed after unrelated changes. It had passed by luck, because it failed with 10 of 12 seeds.
The test has one disk of 24 MiB beside four of 144 MiB. A trace of that disk's files every 100 ms showed five causes, each behind the previous one.

| Cause | Change | Failed seeds afterwards |
|---|---|---|
| The voter was dropped only at 768 KiB, which lasts 1.5 s at the fixed rate of 512 KiB/s. A report and a drop take 2 to 3 s. | Drop it earlier, and lower the rate | 7 of 12 |
| The emptied node got shards again at once. Received rows stay in memory until a flush, so no measurement saw them. | A transfer reserves each chunk's space. When that fails, it flushes and measures. | 6 of 16 |
| A transfer took the space for which the write limit had already granted a rate. | Pace transfers at 1/16 of the space per second | 20 of 24: the log's backlog grew meanwhile |
| A replica that catches up from the log had no limit at all. | `CatchUpLimiter` paces entries too | 16 of 24 |
| The log retained 32 segments, but one large record fills several. A flush then stored 7 MiB at once. | The limit from the available space counts bytes | 0 of 24 |

The fourth cause is why pacing only the transfers [had not fixed](../../reviews/space-admission.md#open-shard-transfers) `ShardTransferThatDoesNotFitLeavesTheReserve`: that test first catches up from the log. It passes now.

## When to drop the voter

| Option | Result |
|---|---|
| When it is low on space, with the node's own rates until then | Used for the table above, and not kept. `TwoSilentNodesBesideAFullOneCauseNoError` lost its quorum, because a working voter was gone. |
| Below its margin, with its own rates from when it is full | Not kept. A light load never reaches the margin, so `WritesContinueWhileAnyThreeNodesHaveSpace` was throttled for ever. |
| Below its margin, with its own rates only there, and a fixed rate of at least 256 KiB/s above | Chosen. 2 of 32 seeds failed at first. |

In one of those two, a learner took two more messages of 512 KiB, so a learner now ignores entries that would leave it out of space. In the other, aborted transfers had released their
reservations before their rows were flushed (inferred, not traced). The next transfer now releases them.

Then 1 of 80 seeds failed, with two such messages between two measurements. Keeping space for both left a learner stuck on a full disk in another seed, so it was not kept.
Instead a learner is dropped as soon as its disk is low on space. None of 80 seeds failed with that, but none failed without it either once other changes had shifted the schedule.

## A regression

`FullDiskTest.RemovingSmallFilesFreesAFullCluster` then failed in every run. A full voter whose snapshot does not fit beside its old rows is dropped when its node is out of space.
The transfer used to cross that level. With reservations it stopped one chunk above it, so the voter stayed, and the transfer was repeated for ever.
A node now also reports that it is out of space while the transfer that holds the permit is blocked. The demotion in the same log was a wrong suspect: the test restarts that node three times.

## Limits

A voter that lags is paced but never refused, since a quorum may need it. If its backlog exceeds its space and it cannot be dropped, it still reaches its reserve.
A follower that is paced ignores messages, so the leader sends up to 2 MiB again with each heartbeat. A disk with 16 GiB available allows 1 GiB/s.
