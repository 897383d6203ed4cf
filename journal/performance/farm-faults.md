# Faults and overload under the farm

**Problem.** In the [fault run on 48 servers](farm.md#faults), a cut of one rack stopped nine tenths of the calls, the restart of every node took 11 s to the
full rate, and each fault had a second dip 5 to 7 s after the nodes' return. Overload had never been run.

## Method

`farm` ran in the simulation with one cached client per worker, a round trip of 2 to 4 ms, and a cost per packet and handshake. With 198 workers on each of 12 nodes it
showed the same dips, but took three minutes per run. Most runs therefore had 33 workers per node and 80 us per packet. **Figures are virtual time and single runs, unless
they name machines or list seeds.** `farm_fault_test.cpp` has small versions.

## The second dip

Percent of the offered calls in each second, on 12 nodes. The fault lasts from the first second to the fourth.

| Fault | Before | After |
|---|---|---|
| Power loss | 68, 102, 125, 99, 100, 101, 99, 100, 99, **83**, 115 | 98, 99, 99, 99, 99, 101, 99, 100, 101, 98, 100 |
| A rack cut off | 41, 58, 164, 131, 99, 101, 99, 95, 105, **60**, 137 | 94, 101, 99, 99, 99, 101, 99, 100, 100, 98, 99 |
| Every node killed | 8, 0, 0, 0, 1, 5, 10, 16, 34, 46, **8**, 47, 112 | 9, 0, 0, 0, 1, 5, 28, 74, 129, 174, 173, 245, 295 |

The changes were measured only together.

| Cause | Change |
|---|---|
| A new leader recalled all keys of its shard, and the shards of a failed node change their leaders three times. Nearly every mount has a key of every shard, so each change cost three packets per mount, and the reads again. | The new leader asks the brokers which keys they hold. Clients notice nothing. |
| Calls waited 250 ms for a renewal, and an election takes twice that. They then walked their paths uncached. | They wait 900 ms, and a renewal goes on to the next node when its connection fails. |
| All sessions of a restored node returned after 3 s, to an empty broker. Until then their reads went to it and got no keys. | Requests follow the lease, which returns at a random time within 33 s. |
| Each shard waited 400 ms for a dead broker, and a move involves up to three in turn. | 50 ms if the node is known to be silent. A broker that denies its old registration is fenced at once. |

Not built: recalling inherited keys only when they change, which asks every broker at the first change of each directory. And a transfer of the key table with a planned
leader change, which does nothing for an election.

## What the first version missed

- **A suspected gateway kept the lease.** On real machines a few workers stayed seconds behind, with stalls of 0.4 to 2.1 s. A hedge that wins at the end of an election makes the first node suspected,
  for 10 s if it is not the session's own. Reads then went through another node, uncached. That cause is from reading the code; the symptom ended when a successful renewal ended the suspicion.
- **A planned change of the gateway left the old lease running,** so moves waited for its expiry. The session now releases it, and takes a new holder id, so that a late release cannot end a later lease.
- **The second leader change fell into the wait for the dead node's leases.** It now comes 1.5 s after the election instead of 0.5 s. With a rack of 24 nodes cut off, six seeds stalled for
  1,600; 708; 1,178; 1,744; 719; 1,141 ms before, and 1,101; 708; 1,142; 1,193; 719; 1,089 after.

**The goal of 1 s is out of reach with this lease.** A change of a directory that the failed node's clients have cached must wait 1.1 s. Halving the lease would double the renewals, and
let it expire in every election of a registry shard.

With 48 nodes and 9,504 clients at a ninth of the rate, a cut rack stalled for 1,069 ms. After a restart of all, the last waiting call ended within 4 s of the first node's start.

## Overload

A worker has one call in flight, so overload is a closed loop, and stable as long as the queues stay below the client's silence timeout of 250 ms. Beyond it every node seemed dead. Clients discarded their
replies, connected to all nodes and lost their caches, and **the cluster served nothing, also after the load had ended.** Six nodes with 1,188 workers had 60 times their normal load for five seconds. Percent of the normal rate:

| A client doubles its silence timeout and hedge delay | 140 us per packet | 200 us |
|---|---|---|
| Never; only each connection does, after its own timeout | 217, 42, 3, 1, 1, 1, 4, 27, 71, 79 | 97, 6, 0, 0, 0, 0, 0, 0, 0, 0 |
| After an answer that came after the timeout | | 96, 8, 0, 1, 0, 2, 12, 3, 6, 38 |
| **After an answer that took half of it** | 202, 145, 270, 256, 291, 165, 135, 100, 100, 96 | 102, 75, 122, 159, 128, 97, 126, 124, 116, 116 |

A dead node never answers, so failover keeps its 250 ms. The first two seconds still lose throughput to handshakes. At 600 us per packet, with 300 workers, the cluster still collapsed; the cause was not traced.

## Mechanisms that were switched off

*Rack* is the stall in ms with a rack of 24 nodes cut off, by seed. *Surge* is the stall of an overloaded `farm`. *Saturated* is thousands of operations in the fifth second of a closed `peak` with 6,000 sessions on 12 clients
and six nodes, of which one has lost power.

| Without | Rack | Surge | Saturated | Decision |
|---|---|---|---|---|
| Nothing | 912; 1,187; 765 | 1,157 | 15; 24; 18 | |
| A growing suspicion of a flapping node | 912; 1,187; 765 | 1,198 | | **Deleted** |
| Postponed hedges, by shard and by connection | | | 15; 20; 18 | **Replaced** by the next but one |
| Four hedged calls per shard | | 1,157 | 17; 27; 14 | **Replaced** |
| Both, but with a reply time and four hedged calls per *node* | | | 26; 23; 23 | Chosen. It also covers forwarded requests. |
| A hedge delay that follows the latency | | 1,721 | 7; 8; 7 | Kept |
| The controller's list of silent nodes | 1,163; 1,318; 1,119 | | | Kept |
| The pause after an answered probe | 952; 1,184; 768 | 1,560 | | Kept |
| Direct routing | | | 13; 15; 15 | Kept. The first second had 13 instead of 27 to 31. |
| Holding mutations during a split | | | 8; 16; 23 | Kept. The first second had 22 to 23. |
| Earlier hedges after two failed nodes | 911; 1,217; 751 | | 16; 24; 21 | Kept for [uncached clients](mount-connections.md#mechanisms-that-were-switched-off) |
| The hot read detector | | | 16; 23; 19 | Kept for [larger clusters](hot-reads.md) |
| Doubling the silence timeout of one connection | 922; 1,254; 761 | 1,157 | 14; 25; 19 | Kept. Without it, 36 nodes at 250 us per packet made twice as many handshakes in `hot-create`. Neither run finished. |
| Spreading a dead node's shards | | | 20; 25; 24 | Kept. It gained nothing with two lanes either in `hot-create`, but was built for more lanes, which were not run. |

The slow-node detector, the relays, and the hedges of Raft and of chunk reads answer other faults, and were not switched off.

## The backlog after a restart of all nodes

`BacklogOfARestartOfAllNodesEndsWithinFiveSeconds` limits the p90 of the eighth second to 50 ms. It failed with 4, 9 and 5 of 12 seeds in three builds, so any change of the schedule could fail it.
Every worker refills its cache with serial lookups, which took about 19 ms on the saturated servers. The prefetcher needed 16 misses within 100 ms, so it never started.
Neither did it for any mount that is more than 6 ms away. The waits for lookups no longer count towards those 100 ms.

| Six seeds | p90 of the eighth second, ms |
|---|---|
| Before | 1,409; 26; 76; 46; 35; 84 |
| Without usage reports, the first guess | 35; 44; 95; 21; 54; 21 |
| Without the waits | 18; 18; 18; 16; 18; 16 |

## Real machines

[Benchmarks](release-figures.md#faults-and-overload) has the runs.
They had the second leader change after 0.5 s. Six servers with only the changes of the first section stalled for 1,528 ms (kill), 1,891 and 1,266 (pause),
1,441 and **2,119** (power loss), and 1,434 and 1,650 (cut off). The limit of the overloaded cluster is known only to be at least 125,000 calls/s.

With all changes, one run on six servers stalled for 1,078 ms (kill), 1,379 (pause), 1,174 (power loss) and 1,264 (cut off). Its first three seconds, in which every cache was empty and the hot
directory split, stalled for 897 ms. The split was not measured by itself.
