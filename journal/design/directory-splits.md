# When and how a directory splits

The machines and builds A1, A2 and B are described in [separate-machines.md](../performance/separate-machines.md). Each figure from them
is one run. "One machine" is a shared one of 32 cores with three nodes and idle-priority compilers running, on which equal
runs differ by up to 30%.

## Policy

| Cause | Result |
|---|---|
| 8,192 entries | 32 partitions |
| 512 changes in 64 ms, unsplit | 64 partitions |
| 512 changes in consecutive windows of 64 ms, in each of which 64 changes held a lock of the partition or awaited their commit | The same |
| Either of these two in one of fewer than 64 partitions | That partition splits in two |

A split is one transaction that moves the entries, so it has to happen while there are few. A partition above 32,768
entries no longer splits. The ranges are equal if a Kolmogorov-Smirnov test accepts the observed hashes as uniform, and
otherwise follow their quantiles. The parts go to the nodes, and then the lanes, that lead the fewest of the directory's
partitions. Builds A1 to B used 2,000 changes in 250 ms, and always quantiles.

Up to 36108cc, a partition of 8,192 entries or more never split for load. Each change started a split by size, which found the
directory at its 32 partitions, discarded the observed hashes and suspended counting for 500 ms. That delay now applies to size alone.
Moving only the top 32,768 entries of a larger partition was not built: the check against the entry count has to scan all of it under
the lock, and the share of the load that moves shrinks as that stall grows.

## `hot-create`, 8,000 sessions

| Nodes, build | Load | Creates/s | p50 / p99, ms | Longest stall, ms | Cores per node |
|---|---|---|---|---|---|
| 12, A2, `directory_partition_limit = 1` | closed loop | 29,000 | 274 / 418 | 437 | 0.18 to 1.44 |
| 12, A1 | closed loop | 197,000 | 23 / 227 | 1,611 | 1.67 to 2.27 |
| 12, A1 | 40,000/s | 39,900 | 7.7 / 236 | 345 | 0.81 to 1.14 |
| 12, A2 | 40,000/s | 39,900 | 8.2 / 123 | 215 | |
| 12, A2, a node killed | 40,000/s | 39,900 | 8.6 / 40 | 158 | |
| 48, B | 40,000/s | 39,800 | 31 / 199 | 338 | |
| 48, B | closed loop | 299,000 | 18 / 203 | 558 | |

**These builds missed the limit of 100 ms for a stall.** On 48 nodes the split itself took 54 to 333 ms (median 118, 18 splits), at
round trips of 2 to 14 ms, and the requests that waited are then forwarded.

## The stall of a split

A profile of the home lane in steps of 15 ms, at 40,000 creates/s on one machine, showed that the split's 45 to 70 ms were
the smaller part. The lane served about 20,000 creates/s, so a backlog grew for the 100 ms that 2,000 changes took. The
requests that arrived during the split were planned, failed their checks and were planned again. Then the lane stayed
saturated for 200 ms more, forwarding: a client fetched the layout only every 256 requests, on the connection that held its
backlog. f55a2a4 makes four changes, whose gains were not measured apart:

- The same rate is measured over 64 ms. The price is that a burst of 512 changes splits a small directory, where it took
  2,000. Quantiles of 8 samples per part would be uneven, hence the test for uniformity.
- Mutations and layout reads wait for a running split before they start.
- A client that changes an unsplit directory 32 times in 64 ms fetches its layout, which adds 3% to those requests.
- That fetch goes through the client's own gateway.

| Longest stall, ms, `hot-create --sessions 8000` on one machine | Before | After |
|---|---|---|
| `--rate 40000`, alternating | 252, 293; 188, 61, 163 | 32, 74, 47; 27, 32, 85, 30, 19 |
| The same at cea259f | | 34, 32, 58 |
| The same on 12 nodes pinned to one core each | | 48, 55 |
| Closed loop, first second | 391, 508, 384 | 501, 437, 343 |

**A closed loop gains nothing.** All 8,000 requests reach the home lane before it can split, and each is forwarded for
three frames in and three out, one pair of them the query for its request record. At an estimated 45 us each that is 360 ms.
Returning them to the client would take a third of the frames, but clients of 0.1.0 treat that error as a node's failure.
It was not built.

**Separate machines still miss the limit.** On 12 nodes of 2 cores at ac9edb8 the stall at 40,000/s was 729, 129 and 716 ms,
although the splits took 30, 19 and 19 ms. The changes against [overload](../performance/large-clusters.md#options) made no difference: 656 and 245 ms before,
and 137 to 631 in eight runs after. Warm connections and an older cluster made none either. The stall follows the backlog that the home
lane can collect, so it is probably the forwarding described above, on a slower lane:

| Sessions, creates/s | 8,000, 10,000 | 8,000, 20,000 | 1,000, 40,000 |
|---|---|---|---|
| Longest stall, ms | 63 | 122, 128 | 100, 126 |

[Later changes](../performance/failover-stalls.md#the-first-split) keep most of that backlog in the clients.

## Moves saturate a lane below the rate threshold

`move` ran at either about 15,000/s or 24,000/s. Its most popular parent takes part in about 40% of the moves, and its lane
saturated just below 8,000 changes per second. Four runs of the old build gave 16,900, 13,700 and 10,300 moves/s without a
split, and 24,300 with one. The window of 64 ms catches bursts, and split it in four runs of four. On slower nodes it
still did not, so concurrency now counts too (2a35e16): a single-shard change holds its locks for no time, and only
cross-shard changes that queue can reach 64.

| `move --sessions 2000`, 12 nodes pinned to one core each, alternating | Rate only | With concurrency |
|---|---|---|
| Moves/s | 18,479, 14,132, 17,261 | 20,945, 21,689, 16,601 |
| p99, ms | 520, 778, 479 | 311, 295, 446 |
| Splits | 1, 2, 1 | 12, 12, 11 |

With six nodes on four shared cores, where no lane is the limit, it gave 4,946 and 4,515 moves/s against 5,003 and 935.

## Ten million entries

[Benchmarks](../performance/release-figures.md#large-directories-and-moves) has the figures, from 10135bf. Loading ran at 36,000 to
42,000/s, and removal, from 64 hash ranges at once, at 11,200/s. The listing's names summed to the expected value, and
`fsck` was clean. Listing the emptied directory took 34 to 67 ms. The big directory moved 0.24 ms slower than the empty
one at both sizes; they had different home shards.

## A burst before the first split caused a livelock

With 16,000 sessions A1 created 1,300 files/s and served nothing for two seconds. Profiles showed each of the home shard's
three replicas saturated, and discarding its row cache, as a deposed leader does. A lane started every request that it had
received before it sent anything. That took longer than the election timeout, and the clients sent the same burst to the next
leader. The split died with each term.

A lane now starts at most 512 requests at a time, taking turns among connections. Raft messages, probes and responses do
not wait. A limit on the mutations in progress was rejected by reasoning: those that wait for an unavailable shard would
block the others. A2 also has the other changes up to d4ffeec.

| 12 nodes | A1 | A2 |
|---|---|---|
| `hot-create`, 16,000 sessions | 1,300/s | 189,000/s |
| `peak`, 30,000 sessions, 850,000/s offered | 22,600/s | 509,000/s |
| Longest stall in that run | 12.6 s | 1.7 s |
| Unplanned elections | dozens | 0 |

## Splitting in two stages was a mistake

The first policy made 32 partitions, and split each again at either threshold. Uniform hashes fill all 32 at the same time.
Their splits conflicted on the layout at the home shard, most of them several times, and each attempt blocked its partition
for 30 to 210 ms. Now one split makes all the partitions that its cause can use: the logs of the 48 nodes show no conflict.
Its effect on latency was not measured alone. The price is that `stat` of a busy directory asks 64 shards from the start.

## A partition above 32,768 entries stays whole

A split is one transaction, and blocks its partition for a time that follows the moved entries. A partition reaches that size only after its directory
has split into 32, or into as many as the cluster had shards, so the load of uniform names is already spread that far. An [incremental split](../bugs/cluster/large-partition-never-splits.md) was built later.
