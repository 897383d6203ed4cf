# The packets of 9,500 mounts: forwarding against direct connections

## Problem

A test machine sends at most about 20,000 packets/s. At the studio's peak each of 48 nodes gets, per second, 830 creates in one split
directory, several hundred cold reads, up to 600 renewals and 21 publishes. A mount is too quiet to [route directly](direct-routing.md), and
a connection between two lanes carries about ten requests per second, so forwarded requests share no packets.

## Roofline

Computed for five voters, without batching. Packets are those that servers send. A forwarded response usually also causes a pure
ACK, because no request follows on its connection within 40 ms.

| | Round trips, forwarded | Direct | Packets, forwarded | Direct |
|---|---|---|---|---|
| A read: the response, the hop and its ACK, a ReadIndex round with two followers | 3 | 2 | 8 | 5 |
| A change: the same with an append | 3 and a sync | 2 and a sync | 8 | 5 |
| A publish of three changes | 9 | 6 | 24 | 15 |
| The same with the kernel's three lookups | 18 | 12 | 48 | 30 |
| A mean `farm` call: 0.16 creates, 0.04 cold paths of one read, 0.004 publishes, 0.11 renewals | 0.64 | 0.42 | 1.8 | 1.2 |
| The same with a lookup before each create | 1.1 | 0.74 | 3.1 | 2.0 |

At 5,200 calls/s per node, forwarding thus needs 9,400 to 16,000 packets/s. Each Raft peer of a lane adds 10 heartbeats/s and their ACKs.
The echo chain has six round trips, so a forwarded publish cannot be below 1.5 times its median.

## The model

The simulation with 198 clients per node, each making 4.2 lookups and creates per second in one directory; five voters; a round trip of
2 to 4 ms; 25 us per packet sent or received, and 1 ms per handshake. It has no ACKs and no leases. **Each figure is one run.**

## Raft sent most packets

8 nodes. Latencies are those of a lookup and a create.

| Cumulative | Raft packets sent per node and second | p50, ms | Most creates/s per node | The same in a closed loop |
|---|---|---|---|---|
| Before | 5,770 | 15.1 | 2,390 | 1,430 |
| Appends wait for reads from 200 entries/s instead of 1,500; one read round in flight | 3,180 | 18.0 | 3,430 | 2,070 |
| Appends also wait for appends | 3,220 | 17.4 | 3,590 | 3,020 |
| Reads also wait for appends (rejected: they would wait for disks) | 2,550 | 20.0 | 3,490 | 2,390 |

On 12 nodes the lower threshold alone took 5,910 packets to 4,570. Without lookups only the third row applies, and took 3,570 to 2,220.
Three nodes on one 8-core machine lost nothing. Thousands per second in four alternating runs of 2 s:

| | Before | After |
|---|---|---|
| `hot-create --sessions 4000` | 92; 112; 105; 107 | 101; 112; 103; 108 |
| `hot-publish --sessions 4000` | 19; 28; 28; 30 | 28; 29; 28; 28 |
| `move --sessions 2000` | 11.0; 9.4; 10.2; 12.3 | 11.2; 10.9; 12.0; 13.5 |
| `hot-publish --sessions 1` | 0.61; 0.39; 0.47; 0.57 | 0.53; 0.47; 0.50; 0.53 |

## Direct connections lost

73968af and 32c828d add one connection from a mount to each node that it writes to, opened in the background, 2.5 per second at most.
One per lane would need 19,000 descriptors per node. f288ae3 removes them. `farm` on 48 servers with 9,504 mounts at 31f4e66, one run each, after 40 s:

| | Forwarded | Direct |
|---|---|---|
| Packets/s sent by the median server; client machine | 11,600; 3,800 | 9,800; 5,100 |
| Memory of a server, MiB | 172 | 366, or about 21 KiB more per mount |
| Create, write and rename of a publish, p50 / p99 in ms | 22 / 147; 13 / 36; 27 / 128 | 32 / 274; 11 / 46; 30 / 217 |
| Echo chain | 15 / 57 | 17 / 65 |

Both held 250,000/s. **The comparison is weak:** the client machines were the bottleneck, the direct run was working off a larger backlog at 269,000/s,
and 60% of its creates were still forwarded, half of all by design, to the other lane of the same node. In the model direct was faster, 17 against 24 ms.
Its other costs decided:

- It needs 456,000 handshakes instead of 9,500.
- Each mount discovers each dead node by itself. With a rack cut off, the model's p99 was still 277 ms after 5 s.
- The first version sent the first writes to a directory straight to its home shard, which stalled the split for 4.4 s on 48 nodes.
- Under overload nothing is batched. Its probes had to be suppressed.

## The tail

**Overload.** A call that waited 42 ms caused a probe, which doubled its packets and so sustained the queue. With 83 ms, the second row above served 3,760
creates/s in the closed loop instead of 2,070. With forwarding and all changes of that section, the rate rose with the load up to 4,480/s, and latency was normal in the second
second after it. Blocked calls still sent 8 probes/s on each of three connections, so an answered probe now suspends them.
Three server machines with 594 connections ran `peak` for 5 s per rate. They held 15,625/s (publish p99 39 ms, echo chain 21) and 40,000/s, and served 44,200 of
80,000/s, with a longest stall of 178 ms. The recovery was not measured there.

**A restart of every node.** A client went through all 48 nodes and probed each one that had failed. Probing only its own node did not suffice: retries still
opened 1,350 connections per node and second, Raft's handshakes waited behind them, and nothing was served in the 5 s of the run. With at most one more suspected
node per second, all 9,504 clients were served in the fourth second. **With 9,500 clients on three nodes, the model served nothing within 12 s.** It
charges for abandoned handshakes, which a real node drops, and refused connections alone exceed its packet limit. Three real 8-core machines with 9,500 connections, `peak` at
3,000/s, were killed and started 3 s later: the longest stall was 7.9 s in one run. [The earlier 16 to 31 s](failover-stalls.md#thousands-of-clients-connect-at-once) had a
quarter of these cores, so the two do not compare. In `worker_tail_test.cpp` the handshakes fell from 25,400 to 11,800.

**The first split** stalled 48 nodes for 634 and 738 ms. Gateways now merge the reads of a layout, which every mount sends at that moment. That gain was not isolated.

## Mechanisms that were switched off

None could be deleted. The first two were run with 12,000 sessions on 6 saturated nodes.

| Without | Result |
|---|---|
| Postponing a hedge while its shard answers | Stall of 1,976 instead of 1,316 ms |
| The limit of four hedged calls per shard | 1,791 instead of 1,316 ms |
| Earlier hedges after two failed nodes | 1,026 instead of 651 ms when a rack is cut off |
| [Batching of calls](scaling.md) | No difference in this model. It stays for [large clusters](large-clusters.md) and shared connections |

The hot read detector never runs for a client that forwards, and was not switched off.
