# A new snapshot was stale through a node with an older map

**Found by** the random seeds: 1086, 1188, 1629 and 1692 of the first 2,000 at a2f82ce0. It was not reproduced on real processes.

**Symptom.** The first read of a snapshot that the administrator's map listed gave `ESTALE`, while the controller had no leader.

**Cause** (from the log of seed 1629, and from reading). A gateway refuses a snapshot that its confirmed map lacks. A confirmation asks a majority of one shard, which is enough only for a change whose command has waited for all majorities.
`snapshot create` waited for none, and a schedule has no command.

| Option | Result |
|---|---|
| Confirm with the controller | Rejected: a read of a deleted snapshot would wait for the controller. |
| Wait as `snapshot delete` does | Rejected: no lease has to end, so its 2.2 s beside a silent node buy nothing. |
| `snapshot create` waits for a majority of each shard | Chosen. A lookup of the name then finds the snapshot. |
| Ask the inode's shard | Chosen. Every shard records the attempt before any map lists it. If the map does not show that attempt as ended, the client repeats the request. |

**Remainder.** While the controller has no leader, a node that has missed a scheduled snapshot, or one whose command has failed, can omit its name although another node lists it.

**Cost.** A request for a deleted snapshot takes one more round trip, and needs its shard.

**Tests.** `ExportChangeTest.SnapshotThatOnlyTheShardsKnowIsNotStale` and `CreationOfASnapshotFailsIfAShardMajorityMayMissIt`. The four seeds pass, but the fix also changes their schedules.
