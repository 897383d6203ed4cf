# Scaling from 6 to 48 nodes: fewer packets

## Problem

From 6 to 48 machines, `peak` kept 43% of its rate per node, and 48 nodes reached 830,000/s. The median node sent about 23,000
packets/s [at every size](separate-machines.md#throughput), 0.5 per operation at 6 nodes and 1.4 at 48. Frames shared a packet only
within one loop iteration, and the lanes were not busy enough for long iterations. [Pacing](large-clusters.md) began at a round
trip of 32 ms, and did not apply to responses.

**Roofline.** A read is one round trip to the leader, plus 1.5 for ReadIndex. With 800 sessions per node, a closed loop therefore
cannot exceed 320 operations per node and round trip. 70% of the 39,000/s per node of 6 nodes needs a round trip below 12 ms, less
the time that batching and forwarding add. Machines that lose two cores to their host have 15 ms at any packet rate that was seen.

## Choice

| Name below | Change | Commit |
|---|---|---|
| Return | Raft responses use the connection of their requests, and so carry its ACKs. | 8b0c21f |
| Appends | Appends wait for the packet of the next ReadIndex round. The tables measure this at every rate; it now applies from 1,500 entries/s per lane and follower. | 31fb142, 9435f00 |
| Calls | Requests and responses are batched by the queueing delay of their connection. | abab300 |

[Architecture](../../docs/internals/clients.md#packets) has the rules. On 48 machines the three together gave 1,165,000/s, in single seconds of a run
that alternated variants. **They did not lower the publish p99 at 250,000/s.** [Benchmarks](release-figures.md#scaling) has the
series from 6 to 48 nodes.

## The model

Commit a840fee has a patch with the model and the rejected variants. It runs `peak` in the simulation with:

- a one-way delay of 0.8 to 1.3 ms;
- 15 us per packet sent or received, and a stall of 3.3 ms on average after one packet in 500, for a limit of 23,000/s each way;
- a pure ACK after two segments without a send in between, or after 40 ms.

12 nodes with 48 clients have the connections and the calls per connection of 48 nodes, at a quarter of the cost. Packets that a node
sent per second at 5,200 operations/s, before the changes:

| Connections | With data | Only an ACK | [Machines](separate-machines.md#packets), with one lane and limited read rounds |
|---|---|---|---|
| Clients | 5,060 | 1,340 | 5,040 and 1,600 |
| Raft | 6,760 | 3,210 | 2,460 and 1,170 |
| Forwarded reads and transactions | 850 | 250 | 850 and 200 |

The median node's total was 16,900, against 14,900 on 48 machines with default options. Raft sent more than half. Each append had its own
packet, and took the held ReadRequests along, whose response released another packet.

One run each. Closed loops have 800 sessions per node. The parameters of Calls were still changing, so rows compare within a group.

| Variant | Closed loop, operations/s per node | At 5,200/s: packets/s | Publish p99, ms |
|---|---|---|---|
| Before | 9,600 | 16,900 | 98 |
| Return | 9,300 | 16,200, with 1,500 Raft ACKs | 65 |
| **Return and a first version of Calls** | 15,500 | 15,400 | 71 |
| Also Appends | 26,600 | 12,800 | 50 |
| Instead one Raft packet per queueing delay, and merged responses | 24,600 | 11,200 | 44 |
| **All three**, with a hold time of 3 queueing delays | 30,900 | 11,800 | 54 |
| Never holding one of two calls (chosen) | 30,300 | 12,800 | 51 |
| Also one append packet in flight | 32,500 | 12,600 | 51 |
| Also merged responses: a ReadResponse waits for a pending AppendResponse | 34,200 | 10,600 | 50 |
| Instead of Appends, one append packet in flight | 28,200 | 13,100 | 50 |
| Instead of Appends, two read packets in flight | 25,600 | 13,500 | 56 |
| **The final code** | 30,100 | 15,500 | 67 |

Batching only responses gave 17,900/s, because the unanswered requests then caused 7,100 pure ACKs per second. Batching only requests gave 25,900/s. Holding lone calls too
raised the publish p50 at 5,200/s from 21 to 33 ms. The final code gave 61,100/s per node with 6 nodes and 29,400/s with 48, so **the model
keeps only 48%**. Its operations cost no CPU time, which favors the 6 nodes.

**The model overstated the gain.** It predicted a factor of 3, and the machines showed 1.01 to 1.16. Its hosts have a hard limit on packets,
while the machines sent up to 38,000/s, and much of their delay does not depend on their packets.

## On machines

Runs in sequence were useless: the same build gave 150,000/s and 176,000/s, because different machines lost up to 2.7 cores to their hosts from one minute to the
next. An experimental build therefore chose its variant by the second of the wall clock, so that one run alternates all of them.
A variant inherits the queues of the preceding one, and "None" lacks the old pacing too.

### 6 nodes with 48 client loops

6 servers and 6 clients with 6 cores each. Medians of 5 seconds per variant in closed loops of 4,800 sessions, and of 8 at 31,250/s.

| Variant | Thousand operations/s in three runs | Packets/s in the second run | At 31,250/s: packets/s | Publish p50 / p99, ms |
|---|---|---|---|---|
| None | 150; 155; 164 | 29,200 | 16,800 | 34 / 84 |
| Return | 142; -; - | | 15,900 | 30 / 84 |
| Also Appends | 175; 164; - | 26,100 | 13,600 | 32 / 95 |
| All three | 151; 175; 173 | 20,800 | 13,200 | 34 / 93 |
| Also merged responses (rejected) | 149; -; - | | 12,400 | 40 / 102 |
| All three, and no read forwarded | -; -; 192 | | | |

In a further run one node lost 2.7 cores. It sent 6,800 packets/s, and still had a round trip of 15 ms and a ReadIndex wait of 21 ms. Its calls took 74 ms,
against 16 to 32 ms on the other nodes.

### 48 nodes

48 servers and 48 clients. A closed loop of 38,400 sessions gave each variant 4 seconds, and a run at 250,000/s gave each 7. Both checked
every answer but skipped the final listing.

| Variant, in the order of the closed loop | Thousand operations/s | Their p99, ms | Publish p50 / p99 at 250,000/s |
|---|---|---|---|
| None | 989; 1,124; 956; 943 | 205 | 24.9 / 72 |
| Return | | | 23.8 / 70 |
| Return and Appends | 867; 835; 794; 844 | 165 | |
| Return, Calls, and two read packets in flight | 976; 938; 910; 972 | 124 | 25.0 / 73 |
| All three | 1,207; 1,173; 1,080; 1,199 | 90 | 25.4 / 75 |
| Also forwarding hot reads from 3 even shares instead of 1.25 | 1,294; 1,247; 1,101; 1,220 | 84 | |
| Also no read forwarded | 1,316; 1,176; 1,113; 1,409 | 101 | |

- Appends without Calls was slower than None. Either it loses by itself, or None profited from the short queues of the last variant. This was not separated.
- All three had a publish p99 about 7% above Return alone, and on 6 nodes the rise came with Appends, which adds half a round trip to each commit.
  Hence the threshold of 1,500 entries/s, which was checked only in the model.
- With the threshold, a test found that a backlog never drained: each response released a packet, so the number in flight stayed constant. At a high
  entry rate, only the response to the latest packet now does.
- Forwarding fewer hot reads gained 4 to 8% in the closed loop. It was not adopted, because at 250,000/s it
  [had nearly doubled the packets of the busiest node](hot-reads.md#a-few-gateways-per-key).

### One machine

A quiet machine with 32 cores, three alternating runs of 1 to 4 s, all three changes without the threshold.

| Workload | Before | After |
|---|---|---|
| `peak --sessions 4000`, thousand/s | 495; 613; 615 | 626; 631; 650 |
| `peak --sessions 300`, thousand/s | 197; 235; 217 | 231; 225; 229 |
| `peak --rate 250000`, publish p99, ms | 22.8; 12.0; 14.8 | 13.8; 13.3; 13.1 |
| `hot-create --sessions 8000`, thousand/s | 346; 330; 309 | 363; 357; 373 |
| `hot-publish --sessions 8000`, thousand/s | 68; 72; 71 | 79; 71; 79 |
| `move --sessions 2000`, thousand/s | 33; 34; 34 | 39; 34; 35 |
| `render --sessions 500`, tasks/s | 745; 697; 747 | 764; 755; 765 |
| `hot-publish --sessions 1`, p50, ms | 1.65; 1.79; 1.60 | 1.78; 1.71; 1.60 |

## Not built

| Option | Reason |
|---|---|
| One connection per node instead of per lane | Half of the frames would change threads twice. It could double the calls per packet, but would save almost nothing at 250,000/s. |
| Less fan-out in `stat` of a split directory | Below 60 packets/s per node in the model. |
| Suppressing the ACKs on client connections | 7 to 15% of a node's packets in the model. It needs a system call per read, or strictly alternating packets. |
| Probes to measure the round trip | Each reply is a packet. Timing frames add none. |
| Reads under a leader lease | It would save 1.5 of a read's 2.5 round trips, but makes answers depend on clocks. |
