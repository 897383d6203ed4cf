# Nodes that work but are slow

## Problem

A publish crosses its leader's network link twelve times, and one node of 48 leads 2% of the shards. So the publish p99 is
about the median of the slowest node, whatever the others do. On [separate machines](../performance/separate-machines.md) one to three of 48
lost 2 to 4 of their 8 cores to their host, for minutes at a time. A plain echo through such a machine took up to 100 ms, and
the publish p99 was then 160 to 420 ms. No timeout notices that.

## Choice

Each lane reports the mean time of its ReadIndex rounds, which it measures anyway under load, so an idle cluster sends nothing.
The controller takes the lowest of three intervals and of all lanes, so that neither a burst nor one hot shard counts. A node
far above the median is then the last choice as preferred leader for 15 minutes. The clocks affect only placement.

Not built: a leader that resigns by itself, because clients predict leaders from the map and would still send through it; and
a graded weight, which leaves some shards, and so the p99, on the slow node.

## Its own gain

In the [simulation of 48 nodes](../performance/separate-machines.md#why-the-p99-rose-after-40-s), two nodes got a higher cost per packet than
the others' 15 us. The intervals were 1 s, and the figures are the publish p99 in ms from the eighth second on, one run each.

| Cost per packet | Without avoidance | With it |
|---|---|---|
| 15 us, no slow node | 19.5 | |
| 34 us | 28.6 | 27.8; neither node counts as slow |
| 45 us | 1,331 | 19.5 |

So it removes the whole effect of a saturated node, and none of a moderately slow one.

## What failed

| Attempt | Result on 48 machines | Now |
|---|---|---|
| Slow above 1.6 times the median | The load moved to the next nodes of the ring, which then counted as slow too (19, 20, 21; 1, 2, 3). They filled the limit of eight, and a node at 27 ms against a median of 4 could no longer be added | 2.5 times |
| The list only in memory | The balancer moved the controller shard twice in 5 s, and each new leader undid the moves | A row of that shard |
| The row had only the node ids | Found by reading the code: each new leader of the controller restarted the 15 minutes | The row has the remaining minutes, rounded down |
| Intervals of 10 s | 40 s from the start of the load to the first move | 4 s |
| The usual 5 s before a leadership returns | Clients sent to the new leader, which forwarded to the old one | 0.5 to 1 s if the map itself has changed |

A round went to the first follower in the list, so a slow follower could make its leader's lone reads slow, and the leader
look slow. Once a second a round now goes to all followers, and the others go to those that answered in time.

## Limits

- Its own gain on real machines was not isolated: the slow machines differ in every cluster and every minute.
- The two other members of a slow node's copyset get up to half as much load again.
- A load without reads gives no measurement.
- A follower does not answer a ReadIndex request for a replica that is missing or unverified. The lone reads of other groups
  to that follower can then wait for one tick, 50 ms, because a lane has one batch of reads in flight per follower.
