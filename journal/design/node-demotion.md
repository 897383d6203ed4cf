# Planned restarts, and nodes that delay their callers

## Problem

After SIGTERM, every change of a leased directory waited for the leases of a gateway that had exited in good order. And the
[detector of slow nodes](slow-nodes.md) uses mean ReadIndex times, which a pause of 200 ms per second barely moves.

## Choice

**SIGTERM.** The node transfers each leadership directly to its fallback leader. Then each broker stops confirming, renewing and accepting grants, recalls all keys,
waits for each holder's acknowledgment or expiry, and logs a remaining time of zero in its registration. The transfer comes first, because a new leader's
`ListHeldKeysRequest` waits for all recalls in progress, so one dead mount would delay every leased directory of those shards.
The recalls go out in batches of 256, because a broker can have a million grants. A confirmation in flight can replace the incarnation between two batches, and the broker then releases nothing.
`tests/models/lease_release.py` includes a kernel's copy, and finds four broken variants of this. The fault `shut_down_node_and_isolate_client` detects `lease.release_skips_wait`.

**Lag.** Each metadata lane sums the delays of 20 ms or more of its Raft tick, which needs no new timer. The controller returns the upper quartile of the other nodes'
sums, and the node decides. A decision in the controller was not built: its leader may be on the lagging node, and would need a stored row to survive its own demotion.
A demoted node serves every request, and adds an `AvoidNodeNotice`. The first version refused renewals instead. That missed the mounts that use the node only for their output connection,
and left a mount that reaches no other node without its cache.

**Partial connections and flapping** are further inputs of the same classifier. Every node counts the silences in the controller's list, and reports those that flap.
Counting in the controller failed its first test: the crashing node was the controller's leader, and each crash reset the count.

**Reads.** A ReadIndex round asks only a quorum, and is resent after two ticks. So a pausing *follower* still cost 100 ms. Followers that decline to lead are now asked only if the others do not suffice.
Commits needed no change, because a leader already sends withheld entries to the other followers after a few milliseconds.

## Results

`scripts/measure_stalls.py --mounts 16`, five nodes, `dev` builds on a busy machine, in ms, one run each. No run had an error.

| Fault | Build | Longest stall | p99.9 of 10 s | Publish p99 before; from 10 s on |
|---|---|---|---|---|
| One core shared with 12 busy processes | No demotion | 1,707 | 6,029 | 32; 10,612 |
| | Refused renewals | 1,351 | 1,524 | 14; 140 |
| | Notices | 995 | 1,737 | 19; 193 |
| Pauses of 200 ms per second | No demotion (`-O2`, 24 mounts) | 248 | 211 | 10; 203 |
| | Notices | 230 | 211 | 18; 107 |
| | Also reads without that follower | 229 | 197 | 10; 9 |
| SIGTERM | No release | 376; 1,213 (`-O2`, 24 mounts) | 108; 532 | |
| | Release | 229; 188 (24 mounts) | 145; 96 | |

A first comparison showed a starved node's stall rising from 1,006 to 1,566 ms. It compared `-O2` with `dev`, which needs several times the CPU time that the node lacks.

An independent test moved 300 leased directories while five mounts, three with the kernel cache, checked every name. Nodes got SIGTERM beside a paused or isolated mount, also during
an upgrade from 0.4.0 with one of its mounts. None of 12 million answers was stale. Without a fault of a mount, the longest move took 10 to 67 ms in seven restarts, and 581 ms in one.
With the kernel cache it took up to 978 ms, since a mount acknowledges only after it has invalidated its 900 keys in the kernel.

## Not built

- **One classifier.** The detectors of silent, slow and unreachable nodes remain.
- **The stall when a killed node returns** (507 ms) was not traced. If its broker registers on the same shard again, the fenced row is replaced, and a new leader of that shard waits 1.1 s for the old incarnation.
- **No hedging during a handshake.** The kernel of a paused node still accepts connections, so that rule alone would turn a pause into a stall of seconds for every new output connection.
  It should apply only to a client that has had no reply yet, and must also suspend the channel's silence timeout of 250 ms.
