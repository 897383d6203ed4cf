# Runs on separate machines

[Benchmarks](release-figures.md#separate-machines) has the current figures. [The last runs](#6f7f7a8-against-54a4993)
explain them; the sections before that are in the order of the work, on older builds.

## Hardware and method

Virtual machines with 8 cores (AMD EPYC on the one checked) and 32 GiB, three copies, TLS. Traffic goes through a
user-space tunnel that uses the machine's cores. The round trip was 2 to 3 ms when idle. Under load the kernel's TCP
estimate had medians of 7 to 14 ms, while the one lane sampled was 22% busy, so **the network sets most latencies below**.
Machines differ: some lost up to 2 cores to their host. Every figure is one run of 4 to 10 s unless noted, includes the hot
directory's first split, and is not the three alternating runs that a comparison needs. Sessions share the connections of
their event loop (170 to 1,900 per loop) unless noted. Latencies are p50 / p99 / p99.9 in ms.

| Build | Commit | Machines |
|---|---|---|
| A1 | be3ab02 with ca4a8d0 | 12 servers, 4 clients |
| A2 | d4ffeec with ca4a8d0 and 7700e4d (request batches) | the same |
| B | 1f70f18 with f4ba285 (split policy) | 48 servers in 6 racks, 12 clients |

Every run that finished had 0 violations and 0 errors. `fsck` ran five times (1.0, 4.0 and 9.1 million files on A1; after
the faults and after the repair on B) and was clean. One run did not finish; see [hot reads](hot-reads.md).

## 48 nodes, 9,500 sessions, `peak`

| Load | Metadata lanes | Client loops | Operations/s | Operation | Publish | Longest stall |
|---|---|---|---|---|---|---|
| 10,000/s | 2 | 24 | 9,970 | 8.6 / 29 / 45 | 23 / 58 / 78 | 174 |
| 250,000/s | 2 | 24 | 250,000 | getattr 13 / 279 / 332 | 38 / 131 / 207 | 544 |
| 250,000/s | 2 | 48 | 249,500 | 21 / 463 / 549 | 43 / 158 / 287 | 532 |
| 250,000/s | 1 | 48 | 249,800 | 13 / 74 / 176 | 37 / 110 / 152 | 354 |
| Closed loop | 2 | 48 | 370,000 | 21 / 84 / 221 | 61 / 221 / 299 | 500 |
| Closed loop | 1 | 48 | 434,000 | 19 / 64 / 170 | 58 / 150 / 279 | 490 |
| Closed loop | 1 | 24 | 493,000 | 17 / 55 / 201 | 53 / 108 / 227 | 399 |
| Closed loop, 38,000 sessions | 1 | 48 | 638,000 | 35 / 311 / 2,294 | 119 / 1,081 / 1,491 | 2,584 |

**250,000/s is met. The publish p99 of 50 ms is missed, even at 10,000/s, and 1,000,000/s is not reached.** A publish is at
least six serial round trips, which is 42 ms at 7 ms each. A closed loop of 9,500 sessions at 17 ms cannot exceed 560,000/s.
At 250,000/s a node handled 92,000 TCP segments/s (median; this also counts the tunnel's own connections) and used 0.63 to 1.03 cores, so no node is central.

**Faults**, in one run of 68 s at 250,000/s with one lane. It served 249,900/s, with publishes at 34 / 131 / 365. The longest
stall was 954 ms. The worst p99.9 of any ten seconds was 631 ms, and 647 ms for publishes.

| Fault | Slowest operation | Publish p99 of the worst second |
|---|---|---|
| None | 88 to 192 | 72 to 124 |
| Kill | 207 | 121 |
| Power loss | 694 | 124 |
| Pause | 704 | 152 |
| A rack of 8 cut off for 6 s | 816 | 647 |

**A destroyed node** (two lanes, 250,000/s, about 0.9 GiB of chunks on the node, `dead_node_timeout_seconds = 10`): all
copies were restored about 24 s after the fault. The longest stall was 1,573 ms. Publishes took 62 / 959 / 1,524. Their p99
per second was 139 to 467 before the fault, up to 1,769 at it, and 190 to 926 afterwards. That baseline is three times the
earlier one, so the effect of repair itself is not established.

## Other workloads

| Workload | 12 nodes (A1) | 48 nodes (B) |
|---|---|---|
| `hot-create`, 8,000 sessions | 197,000/s, 23 / 227 / 1,606 | 299,000/s, 18 / 203 / 344 |
| `hot-publish`, 8,000 sessions | 37,800/s, 117 / 2,720 / 2,785 | 73,000/s, 85 / 573 / 795 |
| `move`, 1,000 sessions | 5,400/s, 69 / 1,098 / 2,556; slowest 5.6 s | 6,700/s, 101 / 434 / 795; slowest 1.3 s |
| `hot-read --no-cache`, 8,000 sessions | 56,100/s | see below |
| `peak`, closed loop | 359,000/s, 20 / 83 / 885 | see above |
| `peak` at 250,000/s | publish 53 / 127 / 344 | see above |
| Publishes of 2 MiB, 240 sessions | | 1,233/s, 168 / 557 / 795 |
| `render`, 960 sessions, 47 nodes | | 114 tasks/s; publish 74 / 320 / 504; launch p50 3.9 s |

More `hot-create` runs are in [directory-splits.md](../design/directory-splits.md).

## Scaling (B, two lanes, closed loop, 24 client loops)

| Nodes | `peak`, 9,500 sessions | Server CPU per operation, us | Cores per node | `hot-read --no-cache` |
|---|---|---|---|---|
| 3 | 237,000/s | 27 | 1.98 to 2.27 | 50,300/s; another run did not finish |
| 6 | 188,000/s | 38 | 1.07 to 1.31 | |
| 12 | 261,000/s | 50 | 0.93 to 1.22 | 61,400/s |
| 24 | 303,000/s | 70 | 0.66 to 1.03 | 114,500/s |
| 48 | 338,000/s | 116 | 0.67 to 0.96 | 77,500/s |

**The target of 70% of the throughput per node is missed: 22% is kept from 6 to 48.** With a fixed number of sessions this
measures latency, not capacity, and CPU per operation rises as batches shrink. [Later runs](#throughput) scale the sessions and client
machines with the nodes. The 6-node run had 21 unplanned elections and one machine with twice the system load.

## Failover storm (12 nodes)

3,000 sessions, each on its own connection to one node, published 2,000 frames/s. They held no locks.

| Fault | Build | Slowest publish | Elections |
|---|---|---|---|
| Kill | A2 | 590 ms | not counted |
| Pause | A1 | 794 ms | 8, one for each shard that the node led, and 8 to hand them back |
| Partition | A1 | 738 ms | the same |

## Overload (12 nodes, 30,000 sessions, `peak` at 850,000/s)

A1 collapsed to 22,600/s with stalls of 12.6 s. A2 served 509,000/s with a longest stall of 1.7 s and no election, in at most
309 MiB per node afterwards. [directory-splits.md](../design/directory-splits.md) has the cause.

## Many files (A1, 12 nodes, empty files)

| | 1.0 million | 9.1 million, 8.1 of them in one directory |
|---|---|---|
| RocksDB bytes per file and copy | 53 | 48 |
| Log per node, with its reserve | 369 MiB | 817 MiB |
| Server memory | 153 to 167 MiB | 366 to 440 MiB |
| Restart after a kill, until 24 replicas know a leader | 1.3 s | 3.7 s |
| `fsck` | 2.5 s | 37 s, beside other load |
| Listing the directory, and the client's memory | 10.7 s, 20 MiB | 98 s, 19 MiB |
| Moving it / moving an empty one, median of 101 | 16.2 / 16.1 ms | 19.5 / 18.7 ms |

Loading reached 131,000/s with 2,000 sessions, not the 167,000/s asked for, so the directory fell short of 10 million.
Deleting it took 462 s with one node down, in 30 MiB per client and up to 855 MiB per server; `rmdir` then took 26 ms. A
deletion in listing order uses one partition at a time. Listing, moving and deleting used a one-off client.

## What did not help

- **Forwarding through one node** (12 nodes, 24 client loops): 202,000/s against 359,000/s direct, and it could not hold
  250,000/s (238,000/s).
- **At most one write per connection every 2 ms.** Segments fell from 75,500 to 59,500 per node and second, but the closed
  loop fell from 493,000/s to 446,000/s, and the publish p99 at 250,000/s was 287 ms. It was not committed.

## Hot reads, growth and repair (2-core machines)

[Benchmarks](release-figures.md#hot-reads-growth-and-repair) has the main figures, at ac9edb8. The others:

- `hot-read` with path walks and only 8,000 sessions gave 14,300, 22,800 and 25,700 reads/s on 3, 6 and 12 nodes. That measures
  latency, 23 ms per step on 12 nodes, so it was repeated with 32,000 sessions. On 12 nodes each used 0.35 to 0.65 cores.
- With 1 MiB textures each node used 0.4 to 0.6 cores at every size. The slowest reads took 22, 12 and 6 s, behind 8,000 MiB
  of outstanding requests. The `hot-read --no-cache` that once did not finish on 3 nodes gave 26,700 reads/s.
- On 12 nodes, `hot-create --sessions 8000 --rate 40000` held the rate, with longest stalls of 729, 129 and 716 ms. The splits
  took 19 to 30 ms. `move --sessions 2000` gave 5,200/s, and the slowest move took 5.1 s.
- Growth, in thousands of operations/s per 5 s, with the new nodes started at about 45 s: 44, 42, 41, 38, 45, 34, 39, 45, 44,
  25, 18, 15, 40, 74, 98, 115, and 94 to 129 from there. With A2, whose balancer weighed only bytes, the same growth on 8-core
  machines had gone from 183,000/s to 170,000/s.
- The longest stalls during the repairs were 386, 502 and 388 ms.

## The publish p99 on 48 nodes

48 servers with 8 cores, and 48 clients with one loop each. Five sets of machines were used, which differ more than most changes
do, so only runs within a set compare. Sets 1 to 3 had clients with 2 cores, and sets 4 and 5 with 4.

### The network's roofline

A plain TCP echo of 128 bytes, from every client to every server. A chain is six echoes in series, as in a publish.

| Echoes per second and server | Set | Chain goes to | One echo | Chain |
|---|---|---|---|---|
| 400 | 1 | Random servers | 2.3 / 9.4 / 18 | 14 / 32 / 46 |
| 5,500, as the requests of `peak` alone | 1 | Random servers | 2.8 / 17 / 30 | 18 / 52 / 67 |
| 12,300 | 1 | Random servers | 5.2 / 29 / 38 | 34 / 98 / 138 |
| 5,500 | 2 | One server | 2.4 / 11 / 20 | 15 / 56 / 81 |
| 400 | 5 | One server | 2.4 / 6.6 / 11 | 12 / 29 / 41 |
| 5,500, three runs, the last two beside leftover servers | 5 | One server | | p99 of 46, 71, 38 |

Latency rises with packets long before any thread is saturated: at 16,000 packets/s in each direction the tunnel's process used
0.6 cores, and the whole machine 3.1, of which reelfs had 1.2. **The tail is that of the worst machines.** In set 2 one lost 4
cores to its host for a whole run. Echoes through it took 50 to 200 ms, and the publish p99 was 328.

### Packets

Sent per second by one node with one lane, at 5,200 operations/s, with an experimental limit of one batch of reads per 3 ms:

| Connections | With data | Only an ACK |
|---|---|---|
| Clients | 5,040 | 1,600 |
| Raft | 2,460 | 1,170 |
| Forwarded reads and transactions | 850 | 200 |

Raft uses one connection per direction, so its ACKs cannot ride on replies. The median node retransmitted at most one segment per second.

### Changes

| Change | Its own gain |
|---|---|
| [Direct routing from the start](direct-routing.md#changes-after-the-runs-on-48-machines) | The backlog of a cold start, 1 to 4 s, is gone |
| [A few gateways per hot key](hot-reads.md#a-few-gateways-per-key) | `getattr` p50 from 26 to 18; a quarter fewer packets at the busiest node |
| A lane has one batch of ReadIndex requests in flight per follower | **None shown on the machines**: 14,600 packets/s without it and 14,900 with it. In the simulation, with 50 groups on a node that is short of packets, a round fell from 71 ms to under 8 |
| [Leaders leave slow nodes](../design/slow-nodes.md), and reads avoid slow followers | Not isolated. In set 4 the p99 of single seconds fell from about 120 to about 65 after three nodes were marked |

The runs at 250,000/s without faults, with the default options unless noted:

| Set | Build | Seconds | Publish |
|---|---|---|---|
| 1 | 36ffa06 | 10, twice | 39 / 176 / 389; 53 / 500 / 1,032 |
| 1 | With a few gateways per key | 10 | 36 / 201 / 381 |
| 1 | The same without polling; also with reads every 3 ms; also with one lane | 14 | 44 / 344 / 557; 33 / 401 / 705; 26 / 127 / 320 |
| 2 | Also direct from the start | 12 | 33 / 86 / 154 |
| 2 | Also batches of reads and the first rule for slow nodes | 75; 30 | 31 / 164 / 324; 40 / 328 / 557 |
| 2 | The same with one lane | 75 | 36 / 418 / 713 |
| 3 | Nearly e8dee25 | 55 | 19 / 67 / 106 |
| 4 | aead2e3, one lane; two lanes | 20; 65 | 21 / 117 / 234; 24 / 100 / 191 |
| 5 | 362c93e, before these changes | 60 | 28 / 176 / 365 |
| 5 | 32c8da1 | 20, three times | 17 / 54 / 152; 28 / 248 / 389; 24 / 99 / 203 |

Old and new were not alternated three times: the script failed to stop the old servers, which spoiled five runs. Three runs of
60 s and a fault run at 32c8da1 then left no result, because a timeout of the script ended their verification, which lists the
hot directory at about 100,000 entries/s.

One lane sends about 15% fewer packets and had no better p99 in sets 2 and 4, so the default stays at two. Turning off polling
saved 0.3 cores and no latency. Holding back TCP's ACKs was not tried, because small segments would then wait for the congestion
window. On one busy machine, three alternating runs of 4 s showed no loss in a closed loop (183, 298, 297 against 306, 323, 304
thousand/s), and **more CPU per operation** at 250,000/s (38, 38, 39 against 42, 42, 41 us).

### Throughput

A closed loop of 9,500 sessions gave 442,000/s in set 3, and 395,000/s and 408,000/s in set 5, against 434,000/s and 493,000/s
for build B with one lane and 12 clients. 1,000,000/s would need a mean of 9.5 ms, which is the median at a quarter of that load.
With 38,000 sessions, set 3 reached 968,000/s, and set 4 802,000/s, or 904,000/s with one lane.

The median node sent 21,000 to 23,000 packets/s at every cluster size, at 0.5 packets per operation with 6 nodes and 1.4 with 48. A
client has a connection per lane, and its 800 sessions put 67 requests on each of 12, but 8 on each of 96.

### NFS and mounts

The benchmark had never run NFS from several processes: only the first had the file handles. With 9,500 clients on their own
connections, every request is forwarded and nothing is batched. Set 4 served 147,000/s of 250,000/s, at 22,500 packets/s per node.
At 100,000/s the publishes queued; their 125 sessions suffice only below 125 ms per publish.

The mounts' script of set 5 started before the benchmark's tree existed, so the figure with mounts is from set 3.

## Why the p99 rose after 40 s

It rose from about 50 to about 85 in set 3, and in the second and third runs of set 5. Two things happen then: the balancer
begins to move shards, and the most popular shot reaches 8,192 entries and splits, after which half of its renames span two shards.

The simulation separates them: 48 nodes and 48 client hosts, `peak` at 250,000/s with 9,500 sessions for 14 s, 0.5 to 2 ms per
direction, and 15 us per packet at each end. A load interval of 1 s or a split threshold of 900 brings each event forward.
Each row is one run, without its first two seconds.

| Event | Publish before | After | Change |
|---|---|---|---|
| Neither | 16.3 / 19.5 / 20.4 | | |
| Balancing | 16.4 / 27.4 / 33.1 | 16.3 / 19.3 / 20.3 | [No moves unless a node is overloaded](../design/placement.md#balancing-disturbed-a-cluster-that-had-no-need-of-it) |
| Two shots split | 16.4 / 27.9 / 51.8 | 16.4 / 25.2 / 54.5 | [The read of the source is its prepare](../design/transactions.md#the-latency-of-a-cross-directory-rename) |

Each raised the p99 by about 40%. The create, the write and a rename within one shard each took two round trips, the client's and
the commit's, which is the minimum. A publish therefore takes six, or eight with a rename between shards, where it took nine.

The load generator was a third suspect. Its 125 publish sessions were three per event loop, so a due publish could wait for a
free one: by the Erlang C formula 2% of them at 25 ms per publish, and 8% at 40 ms. Over NFS they queued without bound. Real
publishes come from thousands of workers, so there are now 1,000 sessions, and the wait is reported as `publish_start_delay`.

## What the tail consists of

Each run now has `--publish-trace`, the steal time of each machine, and an *echo probe*: each client sends ten chains of six
plain TCP echoes per second to random servers, beside the load. A chain has the round trips of a publish, and no reelfs code or disk.

Set 6 had 60 servers and 60 clients, of which the 48 and 48 with the fastest echoes were used. The build is 7aaa422 without
link-time optimization, and the runs took 15 s at 250,000/s, in this order.

| Options | Publish | Echo chain | Highest steal time of a server; of a client, cores | Slowest 1% on four leaders |
|---|---|---|---|---|
| Default | 26 / 65 / 89 | 20 / 65 / 94 | 1.5; 1.1 | 57% |
| `busy_poll_us = 0` | 28 / 64 / 86 | 18 / 59 / 89 | 1.0; 1.1 | 77% |
| Default | 26 / 89 / 211 | 19 / 90 / 181 | 2.5; 1.2 | 84% |
| `busy_poll_us = 0` | 26 / 84 / 246 | 20 / 80 / 136 | 2.0; 1.6 | 79% |

**The publish p99 is the echo chain's p99.** The create, the write and the rename each take a third, and the start delay has
a p99 of 2. The probe does not acquit reelfs, whose packets load the same tunnel: a median server was 3.0 cores busy, of which reelfs
had 1.1, and the node of the most popular file sent 21,000 packets/s against a median of 15,000.

What did not help:

- **Choosing machines.** Of the 12 slowest servers and 12 slowest clients before these runs, only 5 and 2 were among the
  slowest four minutes later.
- **No polling, one lane or pinned threads.** On 6 servers and 6 clients, the publish p99 of three alternating runs of 7 s was 107, 55, 56
  by default; 94, 42, 46 without polling; 93, 47, 55 with one lane; and 72, 55, 63 with the first lane and the log's writer pinned.
  The gain without polling did not repeat on 48 nodes.
- **A more eager rule for slow nodes.** Replaying 88 s of echo chains, and omitting those of the servers that a rule would have
  marked, gives an upper bound of its gain. The p99 is 76 without a rule and 71 with today's. It is 69 with a factor of 1.8, also with a
  hold of 30 s, and 66 with a factor of 1.3, one interval of 2 s and up to 16 nodes.

## 6f7f7a8 against 54a4993

[Benchmarks](release-figures.md#separate-machines) has every run of set 7, except the one that wrote the frames for the fault run:
1,000 publishes/s of 2 MiB for 16 s, at 133 / 381 / 549. 54a4993 had the load generator of a7421e1.

- **The publish p99 fell by 4 to 8%, which is within the noise.** The simulation's gain of about 30% assumes that every machine is equally fast.
- The rise after 40 s is mostly gone. In the runs of 60 s, the p99 of each 5 s was 87 to 107 until then, and 131, 91, 93 and 82 afterwards. The most
  popular shot is due to split in the first of these. 54a4993 had 71 to 115, and then 94, 114, 145 and 100. The map reached version 8 against 22, and five nodes were marked as slow.
- The p99 of all operations fell by a factor of 1.5 to 8.
- Unlike in set 6, the publish p99 was above the echo chain's: 1.3 to 1.5 times, and 1.1 to 1.3 times for 54a4993. The echoes were faster beside the new build, whose
  median server sent 6 to 10% fewer packets. The guess is that [batching](scaling.md) spends that gain on waiting; it was not tested.
- With 38,400 sessions the longest stall was 357, against 3,360.
- In the fault run, the slowest operation of most seconds took 300 to 1,100 ms, also between the faults, while the publish p99 was near 110. One client lost 2.0 of its 4 cores and sent 27% of the slowest
  publishes, so a backlog in that generator is the probable cause. The figures per fault are therefore upper bounds.
- The earlier series, at aead2e3 on other machines, was 234,000, 412,000, 578,000 and 802,000/s. Both ends rose by nearly half, so the share that is kept did not.
  At 32c8da1 the fault run had a longest stall of 1,338, and NFS served 137,000/s.

## Open problems

- **9,500 clients with their own connections get 203,000/s.** Each is too quiet to route directly, so nearly every request takes a second hop, and the median server sent 22,000
  packets/s. The servers' own threads used 1.0 cores. This was run once, and not profiled.
- The slow machines change within minutes, but a slow node is held for 15. The limit is eight, and after two minutes up to seven nodes led no shard.
- 153,600 sessions on 48 nodes stalled for 15.6 s at aead2e3, and were not run again. [The causes](failover-stalls.md#153600-sessions) were found in the simulation.
- At saturation the moves beside `peak` take seconds, and fall below their rate.
- **Growth first slows a saturated cluster down.** The two old machines that were sampled were 4 to 18% idle meanwhile, and did not wait for their disks, so the
  moves compete for their CPU. Thousands of operations/s per 5 s, from the start of the new nodes:

  | Build | Rates | Longest stall, s |
  |---|---|---|
  | 36ffa06 | 49, 44, 39, 32, 46, 52, 64, 94 | 4.2 |
  | 41a64a7 with 7a5e503, without pacing | 63, 39, 41, 46, 66, 93, 76, 104, 149 | 4.3 |
  | The same with pacing, twice | 42, 38, 50, 35, 33, 45, 50, 56 and 58, 46, 51, 29, 35, 40, 45, 50, 58 | 5.2 and 4.1 |
  | With at most 16 frames per paced packet (fae12fb), twice | 57, 45, 44, 46, 40, 65, 115, 102, 97 and 54, 50, 33, 43, 51, 54, 86, 87, 86 | 3.1 and 4.3 |

- [The stall of a split](../design/directory-splits.md#the-stall-of-a-split) on 2-core machines, and [with 1,000 nodes](large-clusters.md#on-200-machines).
