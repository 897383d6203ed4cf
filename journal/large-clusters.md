# 100 million files and 1,000 nodes

The machines are those of [separate-machines.md](separate-machines.md): virtual, of uneven speed, with a round trip of 2 to
3 ms through a user-space tunnel that uses their own cores. Every figure is one run unless several are listed.
[Benchmarks](../docs/benchmarks.md#100-million-files) has the main tables; this entry has the rest.

## 100 million files

Three servers with 8 cores, so that each holds every file: more than the 56 million copies of a machine in
[the sizing](../docs/sizing.md). The build was 6837dcb, and from about 60 million files on it had the changes below as they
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
filter and index partition comes from the disk. Loading them at startup was not tried.

**A follower never caught up after a snapshot of more than five minutes.** This was found by reading the code after a rebuild of 17 s
at 10 million. A leader held its log for 300 s from the moment a follower needed a snapshot. After a longer transfer of a
busy shard, the follower was behind the compacted log and needed another. Each stored part now renews the hold
(`LogIsNotCompactedDuringASnapshotTransferOfSevenMinutes`). The hold still ends when the disk is low on space.

The rebuild at 100 million had `peak` at 20,000/s beside its first 45 s: no error, longest stall 504 ms. The rebuilt store
had 9,066 MiB at the end, twice its compacted size.

**Files with data.** 36,142 files of 128 KiB, one chunk each, took 136 bytes per file in the store of a local node. That
leaves about 90 bytes per chunk, for its extent and its row in the chunk index.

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

**The stall of 400 ms recurs.** In every second after the fault, some operation took 420 to 470 ms, at 48 nodes too. The
explanation, from the code: each gateway lane learns by itself, on its first call, that the old leader is silent, and at
400 operations/s most lanes make that call late.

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
failed 23 times, each after about a second. **This is open.** A client below the rate for direct routing spreads its
sessions over all gateways, so the requests for a hot shard arrive on up to 2,000 connections without any batching. Not
tried: fewer gateways per client, longer probe intervals for a peer that answers, and a backoff for replacing connections.

`fsck` of that cluster was stopped after 45 s, unfinished. It visits 16 of the 8,000 shards at a time.
