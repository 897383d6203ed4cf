# One partly connected node blocked cross-shard renames

**Found by** the independent check of histories, find 4. With one of seven nodes cut off from four others, a rename blocked for over 60 s, and `status` advised to wait.

**Cause.** The node kept a majority for its own shards, and reached no replica of the rename's other shard. Only replicas served as relays.

**Fix.** A node that reaches no replica relays through any node. A lane that has needed relays to two nodes for 2 s resigns its leaderships; one such node
may be the other side's fault. `status` names the end of each broken Raft link that has more of them.

**Tests.** `ShardRouterTest.RelaysThroughAnotherNodeIfItReachesNoReplica`, `PartialConnectivityTest.NodeThatReachesFewOthersBlocksNoTransaction` and
`StatusTest.NamesAPartlyConnectedNode` failed with the fix disabled. The script passes: the longest of 3,306 renames took 2.0 s.

**Cost.** If every remaining voter of a shard is partly connected, an election starts 1 s later.

**Second fix.** That scenario test failed with 9 of 40 seeds: a shard of the faulty node kept its leader, since each lane decided alone. All lanes of a node now resign
if one needs the relays, and all 40 seeds pass.
