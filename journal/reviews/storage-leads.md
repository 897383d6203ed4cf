# Leads in storage

The independent tests of redundancy, stress and the operator's tools listed these. The first three were only read.

| Lead | Result |
|---|---|
| The encoder scans only if the number of unsafe groups grows | Still so. One group must recover in the same map in which another becomes unsafe. `status` names that group's spread. |
| `fsck` omits the chunks of open, unlinked files | Still so, because they may be collected during the check. |
| A `fallocate` larger than the available space waits while the controller is down | Still so. It gets no wrong answer. |
| One random seed got `ENOSPC` with two silent nodes and a full one | [Open](../bugs/space/enospc-beside-silent-nodes.md). |

These leads came from reading:

| Lead | Result |
|---|---|
| A partly compacted stripe is released if a client truncates its remainder | [Open](../bugs/recovery/recover-loses-partly-compacted-stripe.md). |
| `fsck` reports a last copy as unreadable when only unreferenced blocks are corrupt | [Open](../bugs/recovery/fsck-misjudges-last-copy.md). |
| A group that returns to a hung disk with a queued handover deletion could lose one copy | Only read. The other disk deletes its copy after `ConfirmCopyRequest`, which reads the hung device. The deletion would have to stay queued while that read succeeds, and anti-entropy would then restore the copy. |
| An index rebuild prefers a damaged copy in a higher-numbered segment | [Fixed](../bugs/chunks/rebuilt-index-prefers-damaged-copy.md). |
| Reclaiming very fragmented files under a snapshot exceeds the step limit | [Fixed](../bugs/space/fragmented-orphans-stop-reclamation.md). |
| A draining node that dies never becomes `dead` | [Open](../bugs/cluster/failed-draining-node.md). |
| `recover` exits with 0 although it skips shards that also await a node that `--lost-node` does not name | [Fixed](../bugs/recovery/recover-skips-shard-silently.md). |

Not examined: other background steps above 12 MiB, the memory of row scans, and a cluster that once stayed at 100% after a disk's replacement.

`--gtest_random_seed=N` runs a simulated test under another schedule. The scripted storage tests ran under 25 or more:

| Test | Failed | Cause |
|---|---|---|
| `FullRackTest.ClientWritesThroughoutARebuildThatDoesNotFitItsRack` | 12 of 31 | [Two bugs](../bugs/space/rebuild-wastes-space.md). The 2 that still failed were not traced; [later ones were](../bugs/space/move-fills-last-disk.md). |
| `RepairRulesTest.GroupsWithTheFewestSurvivorsAreRepairedFirst` | 9 of 31 | A disk kept copying a group that had become less urgent than its batch, and is now interrupted. The test also used priorities from before such a change. With both corrected, 21 of 21 pass; with only the test, 7 of 31 fail. |
| `FaultyDiskTest.UnreadableChunksAreNotRepairedRepeatedly` | 12 of 25 | Its bound omitted the chunks that were deleted after their repair. |
| `HandoverTest.HealthyClusterSurvivesARackAfterAnotherHasReturned` | 3 of 151 | At bc4610e, 6 of 451 fail, and only in their count of copied chunks. In each, the returned disks rejoined with their fragments, and rebalancing then moved one member between two disks that had stayed up. That is intended, and the test is unchanged. |
| `GarbageTest.DeletionQueueOfASnapshotSurvivesAPowerCut` | 1 of 25 | The planted bug left no garbage. |
