# Nodes granted rights after the command that removed them had returned

**Found by** the independent test of access control (find 2, and K46), and by reading ([K47](055-restarted-node-uses-old-export.md)).

| Symptom | Cause | Fix |
|---|---|---|
| A reconnected node created up to 219 directories in a read-only export. | Without a majority, any reply of the controller counted as a confirmation. That reply had no version. | The node asks for the controller's version, and confirms once it has installed that. |
| A revoked mount created up to 20 directories. | `revoke-credentials` did not wait. A client without an export, or an administrator, needed only the node's first confirmation. | The command waits like `export add`. Every request that reads or changes files needs the 2 s lease. |
| A deleted snapshot stayed readable. | `snapshot delete` did not wait for silent nodes, and native requests were judged only by the shard's map. | It waits too. A gateway refuses a tag that its confirmed map lacks. |
| Two nodes that missed their replacement could confirm each other. | The command counted only the present replicas. | The map keeps each former set until a majority of it has reported the change, and the command needs a majority of those too. |

`tests/models/map_confirmation.py` was written first. The design holds in 438,073 states. It fails without the controller's version, without the former sets, and if those end at the next change.

## Options for the former sets

Only the last was built.

| Option | Result |
|---|---|
| Confirm only with the controller | Exact, but requests would depend on it, and each `.snapshot` lookup would load it. |
| The command stores the version in every shard, and a node reads it from a leader | Exact, also with restored disks. Each renewal would depend on an election, and the command on free space. |
| A leader changes its voters only after a majority has the map | It can block a repair. It also fails for a set that the map listed and Raft never had. |
| The map records the former sets | No cost for requests or repairs. |

## The lease for all clients

A confirmation waited for every reachable peer, so an idle node's first request took up to 1 s after a peer's failure. That was too much for all clients.
With the former sets, the first majority is a proof, so a renewal now ends there. The first confirmation after a start and those for `.snapshot` still wait for all.
Keep-alives and lease messages of clients without an export are exempt, so an idle client causes no polls, and no session depends on the lease.

**Tests.** These failed without the fix: `ReconnectedNodeDoesNotApplyTheFormerExport`, `NodeThatMissedARevocationGrantsNothingAfterTheCommand`, `DeletedSnapshotIsStaleAlthoughItsShardHasTheOldMap`
and `DeletionOfASnapshotOutlastsTheLeaseOfASilentNode`. The first passed at first, with one metadata lane: the bug needs a reachable lane of the controller beside an unreachable lane 0.
`FormerReplicaSetsTest` and `FormerReplicasTest` need the new field, so they were not run without it. No test makes real nodes vote for their replacement without getting its map.

Two older tests failed, because the change moved random numbers. `LeaderThatAcceptsNoNewConnectionResigns` assumed that all connections become idle, although the client's periodic query of the revocations reopens some.
`RecoveryRestartsShardsFromTheLastReplica` read through a session that the recovery ends. Each now starts a new client. With the resignation disabled, the first still fails.

The first version kept the former set of a controller that had lost every replica, if no metadata shard was recovered with it. The commands would then have failed until the lost nodes were replaced.
`ForcedRecoveryOfOnlyTheControllerDiscardsTheSets` failed before a new epoch of map versions discarded the sets.

**Cost.** Every node that serves requests polls its peers once per second, and an idle one delays its first request by a round trip. A node that reaches neither the controller nor a majority of one of its shards serves no client.
With a silent node, both commands take 2.2 s longer. Without a majority of some shard they fail, with the change stored. The map has a new field from feature version 5.

**Remains.** The former sets start with feature version 5. A node that restarts with an older stored map, and reaches only a peer that missed the change, can confirm that map.
A node that has missed a revocation still answers that holder's administrative and peer requests until it gets the map.
