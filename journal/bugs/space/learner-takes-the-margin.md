# The snapshot of a learner took its disk's margin

**Found by** `RandomSmallMetadataDiskTest` with seed 3, after an unrelated change of the schedule. Twenty other seeds passed.

**Cause.** A trace of the disk showed three steps.

1. A learner's snapshot continued with the low-space permit until the node was out of space, which is exactly the space that a compaction needs. The permit exists for voters, which need their snapshot to apply deletions.
2. The blocked transfer made the node report that it was out of space. The controller takes that for a disk that another program has filled, and lifted the node's write limit.
3. No compaction fitted any more, so changes at the minimum rate used the rest.

**Fix.** A learner's snapshot and entries stop at the margin, and its blocked transfer is not reported as out of space.

**Test.** `TransferSpaceTest.OnlyTheSnapshotOfAVoterMayUseTheMargin` checks the levels. The fix shifts the schedule, so that seed 3 passes again is no evidence.

**Remains.** The third step: `MinimumWriteRateTest.KnownIssueWritesLeaveSpaceOnSmallDisks`, which seed 9251 of [10,000](../../reviews/seeds-of-0.5.0.md) reached.
In seeds 1771, 6314 and 7282 a voter below its margin kept taking 30 to 100 KiB/s while the cluster had space. From reading, a voter is not dropped while its shard has a move in progress, and its limit ends when it is out of space.
