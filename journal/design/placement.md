# Placement, bootstrap and the controller

**Shards.** Nodes are arranged in a ring with each rack's nodes evenly spaced. A copyset is a node
and its nearest successors in other racks. With 48 nodes and three copies, 96 of the 1,128 pairs of
nodes share a copyset (computed), so 8.5% of double failures cost a shard its majority. The price:
the shards that a dead node led go to only two other nodes. Shard `i` is led from ring position
`i + i / lcm(nodes, lanes)`. Without the second term, 48 nodes with 8 lanes would each lead all of
their shards on one lane.

**Chunk groups** go to the least loaded nodes with a hashed tie-break, because repair should have
many sources. With 48 nodes and 8 groups per node, the test asks that a node shares groups with at least 19 others.

**One load measure.** A set weighs its bytes plus a base weight (a quarter of the mean, at least
256 MiB). Separate rules for counts and sizes would undo each other's moves. A move needs a gap of
1.5 weights plus 10% of the mean load, so it narrows the gap; the planner's tests require that the
map stops changing. Requests are a third term of the same weight; see [request load](#request-load).

**Bootstrap.** Raft needs the same first voters, with disk ids, at every attempt. Asking the peers
for their ids fails that after a rollback and a disk replacement. So the ids derive from the
cluster's secret, are in the first map, and `format` hands one to the new log. Later shards use the
same field, with the ids that the nodes report.

**Who changes a shard's members.** Letting each leader follow its own map was rejected: a leader
with an old map would move the shard back to a node that has been removed. The controller compares
every leader's report with the map each second and sends the difference.

**Spreading the map.** It has 18 KB at 48 nodes and 431 KB at 1,000, so sending it whole would cost
431 MB per change. Reports are held until the map changes, and answered with the changed entries.
[Above 128 nodes](../performance/large-clusters.md#1000-nodes) they are not held.

**Measured** in the simulation, 8 shards and 8 chunk groups per node, 2 metadata lanes, one run each:

| Nodes | Healthy at the first poll, after | Idle events per node and second | Accepted connections, median and maximum |
|---|---|---|---|
| 48 | 215 ms | 299 | 41, 90 |
| 1,000 | 220 ms | 296 | 57, 1,058 (the controller's leader) |

With real processes on one overloaded machine, under `bench render` with 8 sessions, a node was
added to three and another drained (29 shard replicas, 29 chunk groups, 77 MiB) in 23 s, without an
error or a wrong answer. Two moves per planning round of one second set that time, not the data.

**What failed.** A removed node exited at once. A test that replaced all three nodes within a minute
then hung, because its client refreshes its node list every 60 to 90 s. Refreshing after a failure
did not help a client that never used the nodes that left first. A removed node now serves as a
gateway for two more minutes.

## Request load

**Problem.** From 3 to 12 separate machines under `peak`, throughput went from 183,000/s to 170,000/s. The new
nodes got new, empty shards, which evened the counts, and the busy shards stayed.

**Measure.** A lane counts the requests of the shards that it leads, and reports the lowest rate of the last
three intervals of 10 s, so a burst moves nothing. The controller keeps the peak, with a half-life of 15 minutes,
in a row, so that its successor does not undo its moves. Rates travel in a new request: a field in the node's
report or in the map would be refused by nodes of 0.1.0 during an upgrade. Above 2,000 requests per second and
node, all requests together weigh four times as much as all sizes.

**Clients** predicted leaders from a list that was up to 90 s old, which would leave the old nodes to forward
everything. A client now also refreshes it after 128 direct requests per shard, at most once a second.

**What failed**, in the planner's tests unless noted:

| Attempt | Result | Now |
|---|---|---|
| A leader weighs 1 plus its requests, in one sum | Idle leaders filled the other nodes and blocked busy ones: the busiest node had 1.5 times the mean | Counts and requests are separate squares |
| A fixed cap on a shard's weight | It made all busy shards equal after growth: 1.8 times the mean | A third of the mean node load; 1.2 to 1.3 times the mean |
| A leader changes for a gain of 10% | With 20% noise one leader changed 18 times in 3,000 intervals | 20%: no change in 3,000 |
| A move waits for its best destination | Real processes: copysets made two of nine new nodes the best for every shard, and 40 s after the growth the moves had not ended | Any equally safe node below the mean |

**Measured** with `scripts/measure-growth peak --sessions 3000`: one core per node, on a machine with other load,
which moved the rate of three nodes by a factor of two between intervals. Thousands of operations per second, in
intervals of 5 s. No run had an error.

| Build | Before, 5 to 20 s | Worst interval | Best interval after 50 s | Last full interval | Longest stall, s |
|---|---|---|---|---|---|
| 0.1.0 | 70 | 37 | 70 | 47 | 1.0 |
| Waits for the best destination | 72 | 45 | 101 | 101 | 1.1 |
| Any destination | 57 | 37 | 131 | 131 | 1.9 |
| The same | 51 | 11 | 265 | 265 | 3.9 |
| The same | 81 | 8 | 96 | 70 | 5.3 |
| The same, on tmpfs | 72 | 18 | 163 | 121 | 3.2 |
| Also two moves per sender | 87 | 25 | 186 | 186 | 2.2 |

The dip appeared on tmpfs and on [separate machines](../performance/separate-machines.md) too, so the shared disk is not its cause.
The guess is that up to eight snapshots compete with a saturated lane for its core. The limit per sender has one run
behind it, and does not remove the dip: the rate halves as soon as the nodes join, before any busy shard moves.

**Limits.** A shard moves whole. Hot directories move with their shards, and a partition splits onto the new shards
only at 8,000 changes per second. Followers count as much as leaders when replicas are placed.

## Balancing kept a dead client's locks

Four of 14,000 seeds (2001925, 2005214, 2009891, 2012787) ended with a lock request that was never granted. In each, the
threshold for a busy node was low enough that the decaying rates kept moving leaders, at times every few seconds. A new
leader restarts the expiry of its shard's sessions, so a dead client never expired.

The controller now balances a copy of the rates that it replaces every five minutes, or sooner if their sum doubles or nodes
are added. The four seeds then had no change of leader after their first minute. The growth figures above predate this.
Two runs of `scripts/measure-growth peak --sessions 3000` after it, in thousands of operations per second for each 5 s, with the
nodes added at 20 s:

| Conditions | Before | While shards move | Last 15 s | Longest stall |
|---|---|---|---|---|
| Idle-priority load on every core, 75 s | 106, 66, 54, 61 | 23 to 55 | 72, 92, 107, still rising | 2,170 ms |
| No other load, 90 s | 58, 36, 30, 39 | 29 to 190 | 173, 185, 224 | 1,693 ms |


Carrying a session's silence over a change of leader would be the more general fix. It was not built, because a keep-alive
would then need a commit.

## Balancing disturbed a cluster that had no need of it

Under `peak` at 250,000/s on [48 simulated nodes](../performance/separate-machines.md#why-the-p99-rose-after-40-s), the median node leads 4,300
requests/s and the busiest 15,500. The balancer minimized a sum of squares, so it took every gain, however far a node was from
saturation. It moved 237 of 384 leaders and a replica of 173 shards. That lowered the busiest node to 13,700. It also broke up the
copysets: a lane then had 5.1 followers instead of 2, and the median node sent 19% more packets during the moves and 4% more
at the end of the load.

| Option | Result |
|---|---|
| New rates count only if a node leads 10,000 requests/s beside its busiest shard. **Chosen.** | No move. The publish p99 fell from 27.4 ms to 19.3. |
| The same for all of a node's requests | Not built: the busiest node would have started all the moves. |
| Also require an imbalance | Not built: three evenly saturated nodes would have no rates when new nodes join. |
| Each move must relieve an overloaded node | Not built. Sizes and requests share one weight, so the balancing of sizes would undo such moves. |

The condition is on the change of the balanced rates, and not on each planning round, because it becomes false as soon as the moves
succeed. **Above the threshold the balancer still moves as much as before.** The threshold is a rate, so nodes that saturate
below it are balanced by size only.
