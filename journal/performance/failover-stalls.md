# The stalls of faults, splits and overload

The runs on [48](separate-machines.md) and [1,000 nodes](large-clusters.md#on-200-machines) left stalls of 1.3 to 15.6 s unexplained.

## Method

The workloads of `reelfs bench` ran on simulated clusters, with a round trip of 2 to 3 ms and a trace of every slow call.
`PacketCosts` got a cost per sent frame, which occupies the sending lane. **Figures are virtual time unless they name a machine.**
The costs were chosen to produce the symptom, and not calibrated. A stall is the longest wait for one call, in ms, with one figure
per seed. `stall_test.cpp` has small versions of these runs.

## A silent node or rack

The elections took 450 to 600 ms, as designed. The rest was failure detection in series: each lane waited 400 ms for each
silent node when it first called it, each client 250 ms, and a move calls several shards one after another. The controller's list
of silent nodes came after 2 to 3 s.

| Option | Result |
|---|---|
| Shorter timeouts | Not tried: they would still add up, and cause false elections |
| The winner of an election tells every node | Not built: a rack of 166 of 1,000 nodes would cause 1.3 million messages |
| Gossip between Raft peers | Not built: placement does not promise that their graph is connected |
| Raft peers tell the controller, which answers the held reports at once | Chosen. Election timeouts are unchanged. |

A lane reports a peer after 8 silent ticks, and two observers suffice. The list also fails the calls that are waiting. A node that
was listed wrongly leaves the list with its next report, which the change itself triggers.

48 nodes in 6 racks, `peak` at 10,000/s with 100 moves/s, 2,000 sessions:

| Fault | Before | With the list | Also with earlier hedges |
|---|---|---|---|
| Power loss | 1,052; 675; 949; 758; 666; 675 | | 644; 553; 579; 548; 693; 568 |
| A rack cut off | 1,517; 1,382; 1,328; 1,727; 1,605; 1,701 | 698; 665; 611; 740; 754; 682 | 696; 735; 606; 678; 711; 665 |
| The same, each session its own client | 1,019; 1,276; 1,432; 1,261; 1,271; 1,381 | 1,015; 1,278; 767; 767; 1,026; 771 | 640; 762; 644; 657; 721; 668 |

A client with one session knows nothing of the rack, and one in six of its attempts goes there. So after two failed nodes it hedges
at a quarter of the delay.

At 250,000/s with 9,500 sessions (20 us per packet, 10 per frame), a rack cut off for 5 s stalled ed34dcc for 739; 802; 875. From its
due time, the slowest move took 969; 980; 1,244. The cluster was healthy 0.7 s after the rack's return, so **the 11 s of the real
machines were not reproduced.**

**What remains.** Above 128 nodes reports are not held, so the list takes up to 1 s more. `render` stalled for 1,030 to 1,037 when a
rack was cut off, which matches two hedge delays of a large read. Those were left at 500 ms, because hedges of file data
[congest the network](hot-reads.md). A change of a leased directory still waits for the leases that a new leader inherits.

## 153,600 sessions

In a closed loop every session soon waits for a create in the hot directory, which is one shard until it splits. Clients hedged each
create twice, and the split timed out behind them. A profile of the simulator itself then showed two quadratic costs, which on a
real node block the lane:

| Cost | Share of the profile | Change |
|---|---|---|
| A hedged copy waits for the log entry of its first copy, and was inserted by a linear search among all waiters | 99%, for minutes | A tree |
| A channel scanned all its calls for timeouts every millisecond | Then 86% | The interval grows by 2 us per call |

Neither has a regression test, because callbacks take no virtual time. Runs without the changes below were stopped unfinished.
With them, 48 nodes (20 us per packet, 10 per frame) served 906,000 operations/s, and the slowest operation took 898. **The slowest move took
2,621.** It was probably its serial calls: each waits in a queue, where the median operation spent 140 ms.

`peak --sessions 100000 --duration 3` on a quiet 32-core machine, without LTO, alternately: 1,318; 2,200; 2,818 at 2e56057, and
992; 1,861; 1,477 at 8eae495. The rates were 547,000 to 596,000/s, and 529,000 to 643,000/s.

## The first split

[The earlier guess](../design/directory-splits.md#the-stall-of-a-split), that the home lane forwards a backlog, was half of it. A client that
had learned the layout sent to the new owner's lane, whose gateway had not, and forwarded to the home shard.

| 12 nodes, `hot-create` at 40,000/s; 25 us per packet and per frame | Stall |
|---|---|
| Before | 721; 709; 701 |
| A client starts only 32 mutations while it fetches the layout of an unsplit directory | 333; 362; 514 |
| Also, a gateway without a layout uses the owner that the request names | 137; 145; 148 |

The fetch lasts as long as a running split, so the held mutations go straight to their new owners. The limit doubles after each fetch
that held some, so a directory that cannot split is not throttled. **The limit of 100 ms is still missed in this model.** On the quiet
machine, the first second of a closed `hot-create` had 272; 428; 437 before and 95; 175; 96 after, but 89 to 382 in eight later runs.

With many nodes, clients forward, and 6,400 creates/s saturate a slow home shard below the rate threshold. The split then began at
8,192 entries and failed repeatedly. Afterwards nearly every create still asked the home shard for its request record, because
8,000 sessions take long to visit 64 partitions each.

| 200 nodes, `peak` at 40,000/s; 150 us per packet and per frame | Stall | Split done after, s |
|---|---|---|
| Before | 12,186; 12,821; 12,313 | 5.5 in the first |
| All changes | **2,936; 3,239; 3,982** | 1.2; 1.4; 1.6 |
| Without: changes that await their commit count as concurrent | 4,531; 4,135; 5,035 | 2.5; 2.4; 2.9 |
| Without: the first attempt has the whole prepare timeout of 2 s | 4,802; 3,946; 4,560 | 1.9; 2.6; 2.6 |
| Without: a resent prepare gets the intent of its first copy instead of a conflict | 5,150; 3,276; 4,347 | 2.5; 2.3; 2.6 |

Two changes were measured on the way instead. Forwarding clients that name the owner, and so spare the query, took the first seed
from 12,186 to 8,754, together with the held mutations. At most four hedged calls per shard and client took two seeds from 10,760 and
13,843 to 5,130 and 4,411. A [budget for all hedges](large-clusters.md#options) had been rejected; one per shard cannot be used up by
another shard's election. Before that limit, the earlier split and the longer timeout gained nothing.

A first version reused an intent by its attempt id. Two copies of a rename's prepare can read different sources, so the whole row must be equal.

With 1,000 nodes and lower costs (60 and 20 us), the stall fell only from 604 to 521, and the p99 from 364 to 107. NFS clients
name no owner, so they still cause one query per slot and partition.

## New terms under saturation

Shards that a killed node did not lead [had new terms](metadata-cpu-and-tail.md#new-terms-in-shards-that-a-killed-node-did-not-lead).
A log of each step-down on the quiet machine showed that the kill was not the cause. At 300,000 creates/s RocksDB falls behind, and the
write-back cache is full at every tick. After 40 such ticks a leader resigned as if its store had failed, to a follower in the same state.
A busy machine never reaches that rate. Each applied entry now resets the count.

| `hot-create --sessions 8000 --duration 12` with a kill, without LTO, alternately | Before | After |
|---|---|---|
| Resignations | 6; 2; 8; 10 | 0; 0; 0; 0 |
| New terms in the other shards, from the kill on | 0; 2; 3; 4 | 0; 0; 0; 0 |
| 1000 files/s | 218; 228; 199; 199 | 240; 243; 223; 230 |
| Stall | 1,092; 787; 1,308; 1,567 | **1,341; 670; 964; 1,168** |

The stall at the kill remains. Probably a new leader must first apply its backlog, and has no priority for the cache: in three of these
runs some replica applied nothing for 2 s.

## Thousands of clients connect at once

A client replaces a connection that is silent for 1.75 to 3 s. Once a node's listen backlog is longer than that, its handshakes
are for connections that no longer exist. This was measured with real processes on a busy machine: three nodes that shared six cores,
with one handshake thread each, and `peak --sessions 9500 --sessions-per-connection 1 --rate 3000` in four processes, without side
loads. All nodes were killed, and started 3 s later.

| Alternately | bc226a8 | A node closes what has waited 1 s in a backlog of 64 or more (9e85ec5) |
|---|---|---|
| Until the first connections had all been made, s, in samples of 3 s | 21; 21; 21 | 12; 18; 18 |
| Longest stall across the restart, s | 43; 30; 42 | **16; 31; 17** |

No run had an error. An earlier run of bc226a8 had not finished a minute after the restart. The stall stays long, because every client
tries every node while none serves, which is 9,500 handshakes per thread. This was not run on 48 nodes. Not built: a short listen
backlog, which adds a SYN retransmission of 1 s to an ordinary failover; a longer client timeout, which delays recovery from a
partition; and session resumption.

## Growth is not improved

`scripts/measure-growth peak --sessions 12000` on the quiet machine stalled for 2,636; 2,927; 2,967 before these changes, and for
3,980; 2,785; 2,689 after. In one profile on a busy machine, the three old nodes were saturated while their lanes had only 43 to 58% of the core.
RocksDB's threads were the next largest users. The busy directories are on the old shards, so the old nodes
carry the load and the moves until those shards have left. Nothing was tried against it.
