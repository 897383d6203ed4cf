# The farm on real mounts

**Problem.** The headline figures came from sessions of the client library that shared connections and addressed inodes by number. On the
same cluster, 9,504 real mounts were served a tenth of that.

## The load generator

`reelfs bench` got a third protocol instead of a second program, so the agents, checks and process groups are shared. A session is a thread with its own
mount, and a table turns the agents' inode numbers into full paths.

| Question | Choice | Rejected |
|---|---|---|
| How does a worker find a shot that another machine has moved? | Each shot has two parents, and `ENOENT` sends the worker to the other. | A directory descriptor walks no path. A message from the mover is a channel that real jobs lack. |
| Who takes a due call? | Each worker has its own arrivals. | With one queue per event loop, fast mounts do the work of a stalled one. |
| How many mounts move shots? | One per move per second. | Thirteen mounts for 100 moves/s fell 15 s behind, because a move takes over 100 ms here. |

It reproduces the independent measurement of 0.2.0: 23,095 calls/s against 23,800. Three servers with 594 mounts of 0.2.0 served 12,900 of 15,625.

## Runs on 48 servers

One run each, at 250,000 calls/s. Times are p50 / p99 in ms. All held the rate, without an error.

| Build | Mounts per 8-core machine | Warm-up, s | Publish | Its create | Its write | Its rename | Echo chain | Packets/s of a server |
|---|---|---|---|---|---|---|---|---|
| 31f4e66 | 198 | 15 | 91 / 10,486 | 29 / 303 | 15 / 51 | 33 / 182 | 19 / 85 | 11,960 |
| The same, with [direct connections](mount-connections.md) | 198 | 40 | 95 / 19,661 | 32 / 274 | 11 / 46 | 30 / 217 | 17 / 65 | 9,753 |
| The same, forwarded | 198 | 40 | 71 / 6,291 | 22 / 147 | 13 / 36 | 27 / 128 | 15 / 57 | 11,559 |
| 9b7cbf9 | 99 | 25 | 75 / 242 | 22 / 143 | 14 / 42 | 29 / 92 | 16 / 73 | 9,868 |

With 198 mounts, a client machine was 4.7 to 7.1 cores busy, and some workers never worked off the backlog of their cold start. A call cost 530 to 590 us in the
mount and 260 to 300 us in the caller. The last row has twice the client cores **and** a later build, so it does not separate the two.

## What the publish tail consists of

The write and close is one forwarded commit: 14 / 42. Three of those would be about 42 at the median. The create and the rename add path walks, at about
130 us per FUSE request on these machines, and the create has most of the tail.

The guess, which [a later trace](publish.md#the-trace) confirmed: with 100 moves/s among 1,900 shots and a publish every 9.5 s, about a quarter of the publishes find their shot moved. They walk to the
old path, get `ENOENT`, and walk the other path, whose components the mount has often not used before. A warm-up of 25 s has under three publishes per worker.

## Faults

[Benchmarks](release-figures.md#the-farm-on-real-mounts) has the run. Thousands of calls in each second:

| From | Seconds |
|---|---|
| The cut of a rack | 218, 28, 123, 315, 411, 352, 280, 254, 245, 234, 241, 104, 252, 349, 293, 259 |
| The restart of all | 10, 6, 8, 45, 98, 161, 100, 11, 62, 174, 282, 382, 452, 515, 532, 564, 516 |

- Both have a second dip, 5 to 7 s after the nodes are back. That is when leaderships return to their preferred nodes, so a transfer probably discards or suspends cached keys.
  The slowest calls also grow in the seconds after each single node's return.
- A cut of a sixth of the nodes stopped nine tenths of the calls for a second. A worker has one call in flight, and one create in six needed that rack.
- While it caught up, the cluster served 564,000 calls/s. Its limit was not measured.
- The report has one longest stall per run, so the stalls of the single faults are unknown. The timeline needs that figure per second.

## The second series on 48 servers

Build 9e079c6 has the [kernel's name cache](../design/kernel-name-cache.md), the [shorter publish](publish.md) and the [fault fixes](farm-faults.md).
[Benchmarks](release-figures.md#the-farm-on-real-mounts) has the runs. The publish p99 fell from 242 ms to 86 to 122, and the longest stall of a single
fault from 7.6 s to 1.4 s. Six servers had predicted both.

| p50 / p99 in the three runs | First | Second | Third |
|---|---|---|---|
| Create | 12 / 59 | 11 / 50 | 11 / 45 |
| Write and close | 10 / 32 | 9 / 25 | 8 / 22 |
| Rename | 11 / 51 | 10 / 44 | 10 / 38 |
| Echo chain | 16 / 68 | 15 / 54 | 14 / 41 |

A publish and the echo chain both have six round trips, yet its median is twice the chain's. The create and the rename have twice the tail of the write, and
only they walk paths.

The cold start stalled calls for 2.4 s, while the servers sent their limit of 21,000 packets/s. That run cannot separate the first split from it. The highest
rate that holds without a backlog was not searched, so "90% of the limit" rests on the flat rate of the surge.

## `peak` with a connection per session

The servers sent 20,153 packets/s for 4,515 requests/s, which is their limit, at 1.1 cores. That is 4.5 packets per request. With one call in flight per
connection nothing shares a packet on the client's side. A forwarded read costs three packets (the forward, its reply, the client's reply), and ReadIndex rounds and
appends add the rest. 250,000/s needs 3.9. [A connection to each leader](mount-connections.md) saves two of them, and was measured only under `farm`, where it lost.

## The first fault runs on 12 servers

12 servers in six racks had 2,376 mounts at 62,500 calls/s and 50 moves/s, which is the studio's load of calls per server. The machines were as above. **One run** had all
faults, 10 s or more apart, and no error or wrong answer.

| Fault | Longest stall, ms | Floor | Lowest calls in one second |
|---|---|---|---|
| Kill, and a restart after 4 s | 1,154 | 2,000 | 62,293 |
| Pause of 3 s | 1,584 | 2,000 | 61,835 |
| Power loss, and a restart after 4 s | 1,383 | 2,000 | 62,400 |
| A rack of 2 cut off for 5 s | 1,199 | 2,000 | 61,558 |
| A stopped mount that had cached 106 shots | 963 | 2,000 | 62,275 |
| Two servers added | 396 | 1,000 | 62,016 |

After every node was killed and restarted, the last waiting call ended within 4 s of the restart, and the offered rate was served within 3 s. The goal of 1 s for a failed
node is [missed](farm-faults.md#what-the-first-version-missed): a move waits 1.1 s for the leases of that node's mounts.

Six servers with 1,188 mounts held 125,000 calls/s. Offered 312,500 for 8 s (`--rate 31250 --surge-factor 10 --surge-duration 8`), they served 179,000 to 217,000 per second, with a longest
stall of 665 ms. One second after the surge, the p99 was 25 ms.

