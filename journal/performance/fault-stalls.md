# Stalls of a partly connected node and of a planned restart

After the [early release of leases](../design/early-lease-release.md), three floors were still missed in single runs: 2,100 ms beside a partly connected node (floor 1,500), 857 ms
in a pause (750), and 229 ms in a planned restart (150). A temporary patch logged every remote call that failed or took 20 ms, every election and every fence, in all servers and mounts.

## A partly connected node

The node reaches one of the four others.

| ms | Event |
|---|---|
| 410 to 440 | The links fail. |
| 460 to 520 | Its shards have new leaders, which ask its broker for the held keys. |
| until 1,240 | Each attempt chose one random replica as its relay. Three of five cannot reach the broker. If the choice was the caller itself, the attempt used the failed link, and waited for the doubled silence timeout of 800 ms. |
| about 1,050 | A shard fences the broker, which was still confirming through the one working node. |
| 2,100 | The last confirmed leases expire. Idle holders saw no failure, so they had released nothing. |

So relayed recalls existed, but seldom worked. Now a lane probes through all replicas of the shard at once, and keeps the relay that answers. A call whose link fails continues through that relay.
The calls of a lane share one search, and a failed search is not repeated for 100 ms, so the recalls from a dead node send fewer messages than before.

A scripted test with idle links still took 1,107 ms: the first search failed at once, although one replica reached the broker. The inferred cause is the controller's report that the node is silent,
after which a relay refuses until its next probe. A recall is now retried for 150 ms after its first failure. That delays nothing after a crash, where a fence needs no force.

Not built: relays outside the shard's replicas. They would open connections across a large cluster at every failure. A broker that no replica reaches is still fenced, which costs a second more.

## A planned restart

The leaderships have moved after 20 ms, and the node exits after 130 to 180 ms, when its mounts have acknowledged all recalls. Its mounts had the `AvoidNodeNotice` by then, but a lease fixes the route until its next renewal.
They therefore moved only when the connection closed, with a failed call, a handshake and a renewal in series. The notice now starts the renewal, while the old gateway still serves.

| Four alternating runs each, load average 100 to 125 | Before | After |
|---|---|---|
| Calls that failed on the closed connection | 34; 32; 29; 27 | 12; 4; 0; 5 |
| Median time until a lease had moved, ms | 224; 208; 290; 363 | 333; 88; 97; 130 |

The stalls of those runs were noise. `FarmStallTest` shows no gain (128 to 160 ms before, 134 to 159 after), because a move alone takes about 120 ms there.

## A pause

The trace had no avoidable wait but one: the elections end after 450 to 500 ms, and a new leader then waited 50 ms for a broker whose link had already failed. It now waits at most 25 ms.
The 857 ms did not recur, also before that change.

## Results

The longest stall in ms, with `scripts/measure_stalls.py --mounts 16`, `--kernel-cache-mode full` in effect, and faults shortened to 3 to 11 s. The builds were `dev`, at a load average of 40 to 85 on 32 cores,
where the seconds before a fault had stalls of 28 to 93 ms. The two columns were not measured alternately. No run had an error.

| Fault | Before | After | Floor |
|---|---|---|---|
| Planned restart | 208; 231; 114; 90; 133 | 62; 103; 47 | 150 |
| Kill | | 153; 157; 202 | 300 |
| Pause | 534 | 589; 499; 682 | 750 |
| Partly connected | 2,061 | 1,190; 640; 619. With only the search: 779; 625 | 1,500 |

`FarmStallTest`, with each of six nodes partly connected in turn, takes 501 to 1,160 ms, and took up to 1,627. Its three cases near a second were not traced. The goals need shorter detection, which was not built.
