# Finding a shard's new leader

**Problem.** When a leader dies, thousands of requests on every lane wait for its shards. They must
resume as soon as the election ends, and must not slow the election down.

**Options.**

1. Each request retries the replicas with a backoff. Not built: 2,000 requests at a 10 ms period are
   200,000 messages per second per lane, aimed at the nodes that are electing, and a longer period
   is added to the stall.
2. Leaders announce themselves to all nodes. Not built: the work per election grows with the
   cluster, and a lost announcement still needs option 1.
3. One search per shard and lane leaves an `AwaitLeadershipRequest` at every replica. A replica
   answers when it has become leader and confirmed that with a ReadIndex round.

**Choice.** Option 3. In the simulation (`ShardRouterTest`), 2,000 calls that wait through a 700 ms
election cost at most 4 search requests, are each delivered once, and all finish within 10 ms of it.
With whole simulated servers, two simultaneous power cuts stalled one publishing client for 557 ms
at 48 nodes and 487 ms at 1,000 (one run each); the election timeout is 500 ms. The price is one
extra round trip and one ReadIndex round after a plain leadership transfer, per shard and lane.

The confirmation matters: a leader that is cut off from its followers, but not from the gateway,
would otherwise win every search until check-quorum deposes it.

**A trap.** A shard id that is not in the local map cannot be answered with ESTALE, because shards
are added and the map may be old. Only in that case does the router ask the controller.
