# Hedged calls tripled the load of a saturated lane (open)

**Found by** an independent tester (a model), once and without an injected fault: 48 servers, 9,504 mounts, 250,000 calls/s.

**Symptom.** One node's disk became slow, and another node was demoted. A third went from 9 to 14 leaderships, and one of its lanes then led 5 of a hot directory's 64 partitions.
For 23 s the cluster served 95,000 to 200,000 calls/s, and 985 removals took over 4 s, at most 20.5 s. That node received 3.3 lookups per removal instead of 1.06. No call failed.

**Causes** (by reading).

- A leader that resigns chooses its successor by its log, whatever its load. Shards with equal voters thus go to one node.
- The limit of hedged calls is per client. A mount has one call in flight, so each may send it three times, and all copies reach the same lane.

**Not fixed.** The search for a successor could start at an index that depends on the shard, and a gateway could tell a client that its call is queued. Neither was built: both change every failover, and need a run at this size.

**Test.** None. It needs thousands of clients, and shows only in timings.
