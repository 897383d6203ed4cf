# The size of the log

## Problem

In [the run at full size](../performance/full-size.md), the log of six lagging nodes grew to 12 to 14 GiB instead of 0.8, and filled their disks.
Segments are released oldest first, so one group that cannot compact keeps the entries of all others. The run recorded too little to say which cause applied to which node.
Each of these was reproduced afterwards. The unit tests have segments of 4 or 16 KiB.

| Cause | Without the change | Change |
|---|---|---|
| A leader kept a group's entries for a snapshot transfer until its disk was low on space. | 2.0 MiB after 10 s, against a bound of 1 | It keeps no overdue entry. |
| Behind a group that was too large to copy, all other stalled groups were copied again and again, which released nothing. | 12 copies instead of 0 | Groups are copied oldest first, up to the first that is too large. |
| A large copy fills a segment, which made the next group's copy due. On a nearly full disk, whose budget is one segment, any small write could thus copy 128 MiB. | 30 MB of copies for 1 MB of writes | Large copies use a credit that the other writes earn. |
| Space was not measured while the writer used segments as fast as they were prepared, so a slow disk never became low on space. | The test shows one missed measurement; the simulation has no slow preparation. | It is measured after each segment. |
| A follower stored entries at any rate, however slowly it applied them. | 2.8 MiB after 6 s, against a bound of 1 | See below. |

A wrong guess was that RocksDB postpones a requested flush during a write stall. The store passes `allow_write_stall`, so it does not.

An entry is overdue 512 MiB after its group should have been copied: after 1.6 GiB by default. With the extended budget, that is about a third of the space above the low level.
One age serves both the leader and the follower. A shorter one for transfers would restart that of a quiet shard for ever beside a busy one.

## Backlog

A node has a backlog while an overdue entry is committed, but not durable in the store. Its followers then ignore entries, and its leaders admit no steps. They hand over after two seconds. A node that is low on space has no backlog.

| Option | Outcome |
|---|---|
| Limit each group's unapplied bytes | The other groups keep writing behind its segments. The model exceeds its bound. |
| Stop all groups while the log is too large | A group without a quorum blocks the others for ever. The model and the planted bug `raft.backlog_counts_uncommitted` show that. |
| Accept entries whenever the quorum needs them | Not built. The log then has no bound in just the case in which a full disk stops the shard. |
| Stop all groups, but only for committed entries | Chosen. Applying and flushing them needs no other node. `tests/models/log_backlog.py` explores 18,472 states. |

Ignoring entries is a lost message to the leader, also to one of 0.4.0. The follower still answers heartbeats and reads, but reports no gap: a rejection would make the leader read and resend 2 MiB in every round trip.

The cost: a shard whose quorum needs such a node commits at the pace of its store. If that store is corrupt and a second of three voters is down, the shard stops after 1.6 GiB instead of at a full disk.

Real processes: three nodes, one of them on a tmpfs of 1 GiB, whose two `row-write` threads were stopped with `ptrace` for 90 s, and `hot-publish` with 400 frames of 48 KiB per second. One run each, on a busy machine.

| | That node's log after 25, 50 and 90 s | Frames per second |
|---|---|---|
| Without the backlog | 224, 440 and 632 MiB | 134 |
| With it | 384, 384 and 384 MiB | 399 |

The rates are not comparable, because the machine's other load differed. Both logs shrank within 5 s of the resumption, no answer was wrong, and `fsck` was clean.

A third of the random seeds lower the margin to 64 KiB. Of 200 seeds, 7 had a backlog, and two of those (319 and 484) exhausted a small disk: backlogs began about 300 times on all nodes, with many elections and snapshots.
That version handed over at once. [The review](../reviews/log-backlog.md) added the delay, with which both pass, and the exception for low space.

Still unbounded: a group with more than 128 MiB of entries that the node does not know to be committed. A leader admits only 16 MiB, so that takes a restart with many unflushed entries, and then a leader that is absent or must send a snapshot.

## Transfers that restarted

Before each chunk, the sender required recent contact with the recipient, so about half a second of silence discarded the whole transfer. Its log was also compacted during the silence.
It now repeats the chunk, and keeps the entries after its snapshot. A change of leaders still restarts a transfer, because the new leader has another image.
Starvation by the `CatchUpLimiter` was suspected, but not reproduced: its rate is 64 MiB/s with 1 GiB of space.

## The other findings of that run

- **Moves between nearly full disks.** A chunk group left a disk with less than 5% of its space for any that kept more. Logs and compactions varied that by gigabytes, so some disk always did.
  The destination must now keep twice the source's space. This was reproduced in the planner only.
- **`df -i`** divides the size of the metadata by 150 bytes, so inline data and long names count as inodes. In c24d8801 the controller read the root's [total](usage-and-quotas.md) every second, which was exact.
  That request shifted every simulated schedule, and `MoveOfALeasedDirectoryTakesOneAttempt` and `BacklogOfARestartOfAllNodesEndsWithinFiveSeconds` failed, the latter with a p90 of 286 ms in second 7; neither was traced further.
  It was removed. The root's leader could instead add the total to its node's report.
- **The abort of `bench`.** `PathTable` forgets a file before its removal, and the agent verifies a frame whose removal has failed. An unknown inode is now an error of that call, so the process reports to its group.
