# 100 million files and 1,000 nodes

The machines are those of [separate-machines.md](separate-machines.md): virtual, of uneven speed, with a round trip of 2 to
3 ms through a user-space tunnel that uses their own cores. Every figure is one run unless several are listed.
[Benchmarks](release-figures.md#100-million-files) has the main tables; this entry has the rest.

## 100 million files

Three servers with 8 cores, so that each holds every file: more than the 56 million copies of a machine in
[the sizing](../../docs/sizing.md). The build was 6837dcb, and from about 60 million files on it had the changes below as they
were made. Loading ran at 130,000 files/s up to 10 million, and at 112,000/s from there, through a restart of each node.

The guess was that `fsck`, the restart or the filters would not scale. None of them needed a change: indexes and filters
are partitioned and counted in the cache, and a restart reads a log of bounded size.

**Memory.** With a cache of 1,024 MiB the nodes peaked at 1,127 to 1,188 MiB. The excess is attributed, without a heap
profile, to the index of a log of 512 MiB of small entries. The block cache now leaves an eighth of the size, at most 128
MiB, for it, and the peak was 1,011 to 1,039. A small cache is still exceeded: 297 MiB with a cache of 128, before the change.

**Cold lookups.** All servers were killed, the page caches dropped, and `random-stat --rate 1000` started about 6 s after
the restart. The last lookup of the path, p50 / p99 in ms in the first 10 s, alternately:

| Threads that read rows | Runs |
|---|---|
| 4 | 32 / 291; 34 / 106; 28 / 103 |
| 16 (chosen) | 7.0 / 72; 11.6 / 71; 8.8 / 73 |

With 4 threads the first run could not hold the rate. The remaining tail is probably the first seconds, in which every
filter and index partition comes from the disk. [The second run](#the-second-run) loads them at startup.

**A follower never caught up after a snapshot of more than five minutes.** This was found by reading the code after a rebuild of 17 s
at 10 million. A leader held its log for 300 s from the moment a follower needed a snapshot. After a longer transfer of a
busy shard, the follower was behind the compacted log and needed another. Each stored part now renews the hold
(`LogIsNotCompactedDuringASnapshotTransferOfSevenMinutes`). The hold still ends when the disk is low on space.

The rebuild at 100 million had `peak` at 20,000/s beside its first 45 s: no error, longest stall 504 ms. The rebuilt store
had 9,066 MiB at the end, twice its compacted size.

**Files with data.** 36,142 files of 128 KiB, one chunk each, took 136 bytes per file in the store of a local node. That
leaves about 90 bytes per chunk, for its extent and its row in the chunk index.

### The second run

The same sizes of servers, a client with 4 cores, and ed65e5e against its ancestor 895f74b. Loading ran at 134,000 files/s. Memory has
[its own entry](../design/memory-limit.md).

**Disk reads per lookup.** The last lookup of a path reads three rows in series: the directory's partition, the entry and the inode. After a
restart, each needed a filter partition, an index partition and a data block. RocksDB 7.8.3 loads all partitions of the tables that it writes,
but at startup only those of level 0.

| Option | Result |
|---|---|
| A table factory that requests this prefetch at startup, for at most 3 s and while the cache has room | Chosen. It reads 275 MiB more at 100 million files. |
| Pinning all partitions | Not built: memory would grow with the file count |
| No filters in the last level | Not built: each create and each miss in a cold directory would read a data block |

On one local node with 100 million files, the first 10,000 random paths after a restart took 74,202 and 73,985 reads before, and 51,378 and
50,749 after. In a sample, 99% of the remaining reads were data blocks. Fewer would need a layout that stores a directory's rows together.

On the separate machines, alternately on the same store, in ms:

| | Before | After |
|---|---|---|
| Restart of all nodes | 3,200; 3,100; 3,200 | 2,100; 3,500; 3,600; 3,500 |
| p99 of the last lookup, first 10 s | 19; 21; 15 | 98; 20; 18; 19 |
| The next 6 s, with the page cache dropped twice a second | 30; 18; 16 | 14; 17; 17; 21 |
| Disks limited to 3,000 operations/s: first 10 s | 195; 209 | 199; 203 |
| The same, for the whole path from its due time | 2,228; 2,130 | 549; 655 |
| The same, until the backlog ended | 9,000; 8,000 | 3,000; 4,000 |
| The same, last lookup in the next 6 s | 68; 52 | 17; 23 |

**On unlimited disks the change gained nothing, and the old build's 72 ms did not recur.** Three other machines, probed just before, read 4 KiB in 0.1 ms, so
the earlier disks were probably slower. The goal is therefore met because of the machines, whose p99 at 1 million was also higher: 19 to 32 ms
instead of 12. The default of 64 sessions could not hold the rate there, so these runs have 256. In one of the two runs with 64, at 1 million files, no path
finished for two seconds while the page caches were being dropped; that was not examined. The change was kept for slow disks, where it
cuts the wait to less than a third. The 98 ms were the first restart after loading, while all three nodes still compacted.

**Rebuild.** It had not finished when the run had to end, after 267 s, with a store of 7,113 MiB. The receiver was the machine with the largest compaction
backlog after loading. Locally, 10 million files took 20, 20 and 22 s with the new build and 19, 20 and 21 s with the old one, so the changes are
probably not the cause.

A program that wrote 24 interleaved sorted streams into the store reproduced the doubled size. It rose and fell in ever larger steps, which matches
this explanation: each flushed table spans all shards, so each compaction of level 0 rewrites the whole next level, on one thread, and keeps its inputs until it ends.
Ingesting table files would avoid that. It was not built: RocksDB 7.10 fixed a corruption of level 0 by ingestion beside writes, and Debian 12 has 7.8.3.

**A removed replica kept its disk space.** Its rows are erased by one range deletion, which RocksDB weighs as one row, so no compaction followed
(`ErasedRangeReturnsItsSpaceWithoutFurtherWrites`). Tables with a range deletion are now marked for compaction. When a second node joined the local one,
that store went from 7,600 to 4,354 MiB within six minutes, through a peak of 10,292.

## 1,000 nodes

### What grew with the node count

Found with 48 and 150 processes on one machine, and by reading:

| Cost | Cause | Change | Effect |
|---|---|---|---|
| 8 packets per node and second at the controller | A held report is an outstanding call, so its channel probes | Above 128 nodes, reports are answered at once | 1,272 packets/s at 150 nodes before; 221 at 135 after, of which 95 are any node's |
| Connections: 108 per node idle, 315 after 8 s of load, for ever | Any gateway calls any shard | An unused connection is closed after one to two minutes | At 1,000 nodes, a median of 232 after load and 117 two minutes later |
| A session's end makes its home call every shard at once, and every shard with orphans polls every home each second | | 512 shards per second, 64 calls outstanding | Not measured by itself. At 8,000 shards, a pass takes 16 s. |
| `status` starts a handshake with every node at once | | 64 calls outstanding | Not measured by itself. It took 4 s, or 5 to 9 s with a dead machine. |

### Machines with one core did not do

Ten of them with five nodes each were 28% busy when idle, of which the nodes took 8. At 400 operations/s one was saturated,
and the stall without any fault was 1 to 2 s. The run therefore used 125 machines with 2 cores and 8 nodes each. The three
with the controller's first replicas had 4 cores. The build was ac9edb8 with 4663ec2.

### Faults

A machine was destroyed twice: first the one with the controller's leader, then the one with its successor and the root's
shard. With `dead_node_timeout_seconds = 20` the cluster was healthy again within 37 and 35 s. It held almost no data.

**The stall of 400 ms recurred** in every second after the fault, at 48 nodes too. Each lane learned by itself, on its first
call, that the old leader was silent. The reply to a node's report now lists the nodes that have not reported for 2 s (df02933).
In the simulation, with 200 nodes, three power cuts and 400 operations/s, the slowest operation of each second took:

| Build | ms |
|---|---|
| Before | 430, 423, 415, 429, 420, 421, 421, 434 |
| With the grid below | 543, 426, 432, 419, 426, 269, 266, 412 |
| With the list too, and a connection per session | 269, 450, 262, 41, 37, 33, 45, 36 |

On the 200 machines below it was 704, 455, 427, 427, 109, 51 after the loss of the controller's leader, and 745, 675, 450, 142 after
that of another machine. A client still finds out by itself, in 250 ms.

### Collapse at 5,000 operations/s

| Sessions, rate | Probes | Served per second | p50, ms | Longest stall, s |
|---|---|---|---|---|
| 2,000 at 5,000/s | One per silent tick | 2,585 | 2,818 | 39 |
| The same, after a restart of all nodes | One per silence timeout (6160736) | 3,741; about 5,000 for the first 13 s | 57 | 30 |
| 500 at 2,000/s | The same | 2,008 | 13 | 0.44 |

In a repetition of the first run, two groups of three neighboring machines were saturated, and the median one was half idle.
The two that were examined received up to 70,000 segments/s and accepted up to 800 connections/s. The client's tunnel was saturated too, with
over 100,000 segments/s on 8,000 connections. The loop: the leader of a hot shard falls behind, every waiting channel
probes it 15 times per second, silent channels are replaced and their calls go through the other replicas, and clients
hedge through further gateways, all of which needs handshakes.

Fewer probes helped but did not cure it. The rate then fell when the hot directory reached the size for its first split, which
failed 23 times, each after about a second.

### Reproducing it

Simulated hosts got a FIFO queue with a cost per packet, and another with a cost per handshake (`PacketCosts`), and `peak`
ran on them with 2,000 sessions at 5,000/s. Requests themselves still cost nothing. That showed two separate loops:

- **Handshakes.** Each of up to 2,000 lanes connects to a hot leader. The handshakes queue for longer than the silence timeout, so each lane
  also connects to both followers, and later replaces its connections.
- **Packets.** Once packets queue for longer than the silence timeout, no call lasts until its answer, and each is sent again.
  A split needs four passes through the same queue in 500 ms.

### Options

| Option | Result |
|---|---|
| A bounded set of gateways per client | Not built. It helps a load generator with many sessions per client, but 8,000 mounts would still use every lane. |
| A budget for hedges | Not built. Useless hedges during an election would use up the budget just when a cut-off gateway needs one, and hedges triple a closed population at most. |
| A grid of relays above 128 nodes | Chosen. It costs a hop, and needs no new message. |
| Pacing: four packets per round trip of a probe, once that exceeds 32 ms | Chosen |
| Doubling the silence timeout of a slow peer, which also delays the replacement of its connection | Chosen |
| Doubling the prepare timeout of a split that ran out of it | Chosen |

Each cell is one simulated run: operations/s, and the longest stall in s. The columns are cumulative.

| Nodes; us per packet and per handshake | Before | Grid | Pacing | Both doublings |
|---|---|---|---|---|
| 1,000; 60, 2,500 | 5,006; 1.6 | 5,010; 0.14 | | |
| 250; 120, 2,500 | 3,953; 17, no split | 5,008; 0.10 | | |
| 144; 300, 2,500 | Queues of 5 s and growing | 1,096; 16 | 4,921; 3.5, no split | 4,995; 4.6, split |
| 12; 50, 2,500; `hot-create` at 40,000/s | 20,998; 1.6 | | | 39,146; 0.69 |
| 48; 150, 2,500; closed loop | 5,029; 8.8 | | | 9,314; 5.7 |

The final code gave 3,928, 5,007 and 5,009 with three seeds of the third row, 38,923 in the fourth, and only 5,268 with a stall of 8.7 s in the
last. Hosts that slow still stall for seconds, and 768 clients that connect to three such hosts at once still get no session in 30 s.

What went wrong on the way:

- Pacing by the lesser of two round trips, with a second probe outstanding, took the third row down to 2,876 to 4,338. A reply does
  not name its probe, so the round trip was underestimated.
- With three relays per destination and then a direct call, the controller's leader had 1,038 sockets after the start of 1,000 nodes. With the whole
  column it had 444, and 181 two minutes later.
- Pacing without a limit on the frames per packet [prolonged the slowdown of a growing cluster](separate-machines.md#open-problems).

### On 200 machines

[Benchmarks](release-figures.md#1000-nodes) has the figures, which precede the limit of 16 frames per paced packet. With five nodes per machine instead of eight,
the old build (36ffa06) did not collapse at 5,000/s, so the comparison is at 15,000/s too. One run each:

| Offered | 36ffa06 | 41a64a7 |
|---|---|---|
| 5,000/s | 4,982/s, p99 438 ms, stall 1.7 s | 4,981/s, p99 51 ms, stall 0.29 s |
| 15,000/s for 12 s | Stopped after 42 s, unfinished | 14,961/s, p99 1.9 s, stall 3.4 s; finished in 20 s |

The splits took 192 and 232 ms at 5,000/s, 869 ms after one failure at 15,000/s, and 720 ms at 40,000/s. **Stalls of up to 8.5 s remain**
around the first split; at 40,000/s they lasted until 7 s after it, which was [examined later](failover-stalls.md#the-first-split). Whether the 110,000/s are the limit of the
servers or of the 8 client machines was not established either.

**Idle sockets.** The node that was examined had outgoing connections to 51 others. That matches its 24 chunk groups, whose members are scattered over up to 48
partners; in a cluster of 48 nodes the same partners repeat. It was left, because it does not grow further and scattering makes repair parallel.

**`fsck`** did not finish in 45 s while it visited 16 of the 8,000 shards at a time. With one per four nodes it took 10 s and 86 MiB.
