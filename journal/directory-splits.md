# When and how a directory splits

The machines and builds A1, A2 and B are described in [separate-machines.md](separate-machines.md). Each figure is one run.

## Policy

| Cause | Result |
|---|---|
| 8,192 entries | 32 partitions |
| 2,000 changes in 250 ms, unsplit | 64 partitions |
| The same rate in one of fewer than 64 partitions | That partition splits in two |

A split is one transaction that moves the entries, so it has to happen while there are few. A partition above 32,768
entries no longer splits. The split points are quantiles of the observed hashes. The parts go to the nodes, and then the
lanes, that lead the fewest of the directory's partitions. The thresholds themselves were not tuned.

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

**The limit of 100 ms for a stall is missed.** On 48 nodes the split itself took 54 to 333 ms (median 118, 18 splits), at
round trips of 2 to 14 ms, and the requests that waited are then forwarded.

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
