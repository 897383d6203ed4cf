# The packets of five voters

Five voters double the Raft packets of a leader, and packets limit the throughput on
[separate machines](scaling.md). A commit needs only two of the four followers.

## Design

The followers that hold an entry when it commits get the next entries at once. The others get one batch per tick, so the
batches of a lane's groups share packets. Nothing measures the followers: one that dies or slows down loses a commit to a batch
and is batched from then on. Once a second every follower gets the same entry, which finds a moderately slow one. That rule was [replaced later](publish.md#changes).

A tick is 50 ms, too long to wait when a follower dies. A timer therefore sends the batch at once if a commit is late. A fixed
delay was rejected without a run: disks or queues slower than it would make every commit late. The delay doubles after a late
commit and shrinks by 1/32 after another, between 2 and 50 ms. In the simulation, with commits of 1 ms, the death of both
followers delays one commit, which takes at most 4 ms. The stall is thus not zero: it is one or two delays, once.

Groups of three voters are unchanged.

## Packets

Packets that the leader sends and receives per entry or read, in the simulation (`raft_test --gtest_filter='*PacketCount*'`).
Syncs take 0.3 ms unless stated.

| Load | Three voters | Five, no batches | Five, batches |
|---|---|---|---|
| One group, 1,000 entries/s | 3.88 | 7.76 | 4.00 |
| The same with syncs of 8 ms | 2.28 | 4.54 | 2.77 |
| Four groups, 10,000 entries/s | 2.52 | 5.04 | 2.92 |
| Four groups, 1,000 entries/s and 5,000 reads/s | 2.11 | 4.23 | 3.66 |
| Four groups, 5,000 entries/s and 25,000 reads/s | 0.65 | 1.32 | 1.17 |

**Reads still cost twice the packets**, because a ReadIndex round needs two followers instead of one. A run on real processes
gave no usable figures: other work on the machine delayed the nodes, which then batched by themselves.

## Rejected: one read round in flight

A group has two rounds in flight, which go to different followers, so a busy group uses all four. With one round it uses two.

| Five voters with batches, five reads per entry | Packets, two rounds | One round | Round time in µs, two rounds | One round |
|---|---|---|---|---|
| One group, 5,000 entries/s | 1.14 | 0.70 | 548 | 734 |
| Two groups, 1,000 entries/s | 3.75 | 2.84 | 450 | 603 |
| Two groups, 5,000 entries/s | 1.12 | 0.82 | 554 | 783 |
| Two groups, 20,000 entries/s | 0.49 | 0.37 | 540 | 822 |
| Four groups, 5,000 entries/s | 1.17 | 1.03 | 580 | 778 |

A lane leads two to four groups by default, and they choose different followers. That leaves 12 to 27% fewer packets for 34 to 52% more
time per round. It may still win where packets are the only limit, which only separate machines can show. It was [adopted later](mount-connections.md#raft-sent-most-packets) for five voters.
