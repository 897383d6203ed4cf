# `fsync` succeeded for data that only forgotten disks had

**Found by** reading, and shown by an independent tester (a model) of file data in 4 of 4 runs.

**Symptom.** A mount uploaded frames while one node was paused, and was then paused itself. The two disks with the copies were detached and rebuilt, and `status` was healthy.
The mount resumed, `fsync` succeeded, and reads gave `EIO`. `disk remove` accepted both disks.

**Cause.** The audit that ends a handover looks only at committed chunks, and nothing refused a later commit. `safe-to-stop` uses the same audit.

**Fix.** Before an audit, each shard raises its write epoch above every epoch that a writer can have, including the lead of a slow one, and then its minimum.
A later commit is refused, and the client sends its data again. One fence serves all handovers that the map has at its start.

| Option | Why not |
|---|---|
| Raise the minimum at once | Every write in progress in the cluster would be sent again. |
| A fence before each audit | Audits of a small cluster follow each other within seconds, so a write that needs more than 8 s would never commit. |
| One fence once a successor is complete | Built first. Every rebuild took 8 s longer, and `HealthyClusterSurvivesARackAfterAnotherHasReturned` failed. Overlapping the fence with the copying did not suffice for that test; a shard without a recent writer now also skips the wait. |
| A fence for the audited groups only | New writes to them still need a new epoch, and the collector then raises the minimum for all groups. |

**The same mistake.** A disk copied uncommitted chunks only in its first comparison of a group.

- That comparison counted although it had skipped absent holders. It is now recorded per holder, and a leaving holder's uncommitted chunks are always copied.
- A member that missed an upload got its copy only after the commit. The writer's repair request now makes the next comparison include uncommitted chunks.

**Tests.** These fail without the fix: `UncommittedChunkRebuildTest.CommitFailsAfterAHandoverHasForgottenItsHolders`, `UncommittedChunkTest.CommitFailsAfterItsLastHolderWasSafeToStop`,
`ChunkMaintenanceTest.MemberThatMissedAWriteGetsItsCopyBeforeTheCommit` and `SuccessorCopiesTheUncommittedChunkOfAPredecessorThatWasAbsent`. The tester's script passes.

**Cost.** While clients write, a rebuild of copies takes at least 8 s, and `safe-to-stop` of an absent or faulty disk 8 s longer. An upload that then needs more than 8 s until its commit is sent again.
One method of feature version 5; there is no fence until the upgrade is complete.
