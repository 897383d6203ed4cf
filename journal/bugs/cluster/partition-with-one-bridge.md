# Calls stalled while two groups of nodes shared only one node

**Found by** the simulation: `partition_with_bridge`, kept for 15 s, left calls pending for over 10 s. No answer was wrong.

**First cause, fixed.** The leader returned its leadership to the preferred replica every 5 s, although that reached no majority. Each attempt stopped the shard for an election timeout.
A replica that leads again within 3 s of such a transfer now waits 1 minute before the next.
`PartialConnectivityTest.LeadershipIsNotReturnedRepeatedlyToANodeThatCannotWin` failed without the fix.

**Cost.** A node that fails within 3 s of getting a leadership can get it back up to 1 minute later.

**Second cause, fixed.** `ShardRouter::find_relay` tried only the shard's replicas if it reached one, so it did not find a bridge that has no replica.
After a search has failed for 1 s, it now also tries other nodes, a different one per replica and second. `PartialConnectivityTest.NodeWithoutAReplicaRelaysBetweenTwoGroups` failed before that.

**Cost.** A shard without a leader for over 1 s makes its callers open connections to further nodes. The search for a single bridge takes longer in a larger cluster.

With this fault kept for 15 s, none of 300 seeds had a stalled call. The seeds still inject it only within fault cycles, because it can cut an
[NFS listing](../nfs/106-nfs-listing-two-names.md) off from two of its nodes.
