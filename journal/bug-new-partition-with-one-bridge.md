# Calls stalled while two groups of nodes shared only one node (partly fixed)

**Found by** the simulation: `partition_with_bridge`, kept for 15 s, left calls pending for over 10 s. No answer was wrong.

**First cause, fixed.** The leader returned its leadership to the preferred replica every 5 s, although that reached no majority. Each attempt stopped the shard for an election timeout.
A replica that leads again within 3 s of such a transfer now waits 1 minute before the next.
`PartialConnectivityTest.LeadershipIsNotReturnedRepeatedlyToANodeThatCannotWin` failed without the fix.

**Cost.** A node that fails within 3 s of getting a leadership can get it back up to 1 minute later.

**Second cause, open.** `ShardRouter::find_relay` tries only the shard's replicas if it reaches one, so it does not find a bridge that has no replica.
`PartialConnectivityTest.KnownIssueNodeWithoutAReplicaRelaysBetweenTwoGroups` shows that. It passes if every node is tried as a relay. That was not kept: it opens connections
across the cluster during each failover, and 40 nested publications in that partition still took over 20 s.
With the first fix, 9 of about 500 seeds with only this fault still failed. They were not all traced, and there are probably further causes. The seeds inject this fault only within fault cycles.
