# Review of the log's bound

An independent review of [the backlog and the retention changes](../design/log-size.md). It found no wrong answer and no loss.

## Findings

**Short backlogs moved leaders.** With a small margin, every node has a backlog until its next flush. Each one handed over all leaderships, which restarted the snapshot transfers.

| Option | Outcome |
|---|---|
| Hand over at once | Seeds 319 and 484 exhaust a disk within 70 s, after 481 and 530 new leaders. |
| Never hand over | Not built. One blocked lane would stop the writes of every shard that the node leads, although the other voters are healthy. |
| Hand over after 2 s | Chosen. Both seeds pass, with 49 and 58 new leaders in over 140 s, and 587 and 360 backlogs. Of seeds 300 to 499, only 352 fails, as it does without the backlog. |

**A flush needs space, which the model omits.** On a full disk, that space may come only from further entries: deletions, or the copy of a group that pins old segments.
Low space also shortens the overdue age at once, so it can start a backlog. A node that is low on space now has none, and behaves as it did before.
This follows from the code, and no run showed the deadlock. With a 512 MiB disk that another program filled during a backlog, the node stayed full with and without the exception, and also without any backlog.
Publishes waited for up to 58 s in all three runs, and the node recovered when the other program's file was deleted.

**A node with a backlog counts as a failure.** With one of three stores blocked and a second node killed, the cluster was unavailable, also for reads, because a new leader must commit an entry.
All shards had a leader 1 s after the store resumed. This is the cost of the bound, and is documented.

## Runs

Three nodes on a busy machine, one run each. Stores were blocked by stopping their `row-write` threads. No run had a wrong answer or an error, and `fsck` was clean after each.

| Run | Result |
|---|---|
| `hot-publish` of 48 KiB on 1 GiB disks, with one store blocked, and kills of another node, of the blocked node, and of all | The blocked node's log stayed at 376 MiB, and at 296 MiB for the next blocked node. |
| The same with two nodes in a backlog, before both changes | Logs of 376 and 280 MiB. The cluster was unavailable until one store resumed. |
| `hot-create` at 30,000/s for 20 s, then 48 KiB frames at 2,200/s for 60 s, with the default bound | No backlog, logs of under 590 MiB, and leader counts of 8, 8 and 9 before and after. |
| The same on 1 GiB disks, at 32,000/s and 470/s | No backlog. |
| `scripts/check-upgrade` from 0.4.0, with three nodes | Passed. It had no blocked store. |

All three nodes were in a backlog together only in the simulation: a leader whose store is blocked stops proposing long before the bound.

## The retention changes

Reading 1ae0c48f and 2528298a found no defect. A silent recipient holds its transfer for at most 60 attempts, or 5 if a healthy follower waits, and its entries only until they are overdue.
The price is that the transfer of a busy shard cannot finish while the leader's node writes more than the overdue age during it; that is a known issue.
