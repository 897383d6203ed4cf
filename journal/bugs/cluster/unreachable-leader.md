# A leader that accepted no new connections blocked its shards and expired live sessions

**Found by** the second independent test of the core, with a firewall that drops SYN packets. Creates blocked until the node was killed, and live mounts lost their locks.

**Cause.** The consensus connections stayed open, so the node kept its quorums. Idle metadata connections had been closed, and neither a gateway nor a relay could open
one. The leader of a home shard then received no keep-alive.

**Fix.** A peer that hears a lane, but has had no working metadata connection to it for 2 s, says so in its heartbeats (feature version 3). A peer that answers only
on the leader's own connection counts the same. If that is most of the voters that a replica hears, it resigns like one with a slow disk, and no leadership returns to it.
A majority is required, because a single peer may itself be at fault. Ignoring such a node's Raft messages was rejected: a fault that affects the new connections
of every node would stop the cluster.

**Tests.** `PartialConnectivityTest.LeaderThatAcceptsNoNewConnectionResigns` and `HostTest.LeaderResignsIfItsFollowersAnswerOnlyOnItsOwnConnections` failed with the fix
disabled, because the node kept leading. Only the two scripts show the blocked creates and the lost locks. Both pass, and the creates take 3.3 s.

**Remaining.** The heartbeat's flag is not sent until an upgrade is finished. A leader keeps its shard if no other voter has a healthy disk and connection.
