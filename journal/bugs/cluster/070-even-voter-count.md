# A voter change gave one node or one rack half of the votes

**Found by** the independent test of the replicated core, finds 3 and 5. A node of three that failed during its rebuild stopped up to 20 of 24 shards,
and the loss of one of three racks during a drain stopped one or two.

**Cause.** The leader promoted the new voter and then removed the old one. In between there were four or six voters, and the two disks of one node,
or three machines of one rack, were half of them. Growing from three voters to five had the same mistake for the duration of a whole copy, and so had shrinking.

**Fix.** From feature version 3 these changes use Raft's joint consensus, called a transitional configuration because "joint" already names an election.
Commits, reads, check-quorum and both kinds of election need their quorum among the old and among the new voters. The controller adds or removes two
replicas at once. Removing the old voter first was rejected: with two voters left, the failure of either stops the shard.
`status` and `recover` use the same quorum rules.

**Model.** The exhaustive model of [joint elections](../../design/joint-elections.md) has two elections, two terms and one restored disk. Each election got its own
configuration, equal or adjacent. That no other pair competes is Raft's usual argument, which only the random test exercises.

| Configurations | Result |
|---|---|
| A transition beside itself and its neighbors: a replacement among three, among five, and three to five | No violation in 9.8 million states |
| A replacement without a transition | Two leaders |
| A joint election among the new voters only | Two leaders |
| The [election with both disks of a node](../../design/joint-elections.md#a-reboot-during-the-replacement-of-a-disk), beside itself and its neighbors | No violation |
| The same, if a voter that is no elector counts for the first entry | A lost entry; the code counts only electors |
| The same beside a fifth voter | Two leaders; `plan_membership_step` excludes that step |

That election remains for configurations from before feature version 3.

**Tests.** `MembershipChangeTest.*MayFailAtEveryStep*` fail the node or rack after each packet of a change. They and
`PlannerTest.ShardsGrowAndShrinkWithoutAnEvenVoterCount` failed with the fix disabled. `GroupStaysSafeWhenFaultsInterruptMemberChanges` adds
replaced disks and faults during uncommitted configurations to the random test, with its reboots and restores; 5,000 seeds pass. It is weak: a leader
that ignored the old voters was found only after 44 s of seeds, so a scripted test checks that rule. Both scripts pass.

**Cost.** A growing shard keeps three voters until both new replicas have caught up, also after a forced recovery.

**Overlapping moves.** Raft does not know racks, so it could pair a learner with the voter of another move, and give a rack three of five voters. Such moves now finish in one transition,
unless one of their old voters has failed. `RackMayFailAtEveryStepOfTwoOverlappingMoves` failed without that. The first move waits for the second copy.

**Remaining.** The old steps apply until the upgrade is finished, because an older node cannot read a transition (`KnownIssueNodeMayFailDuringItsRebuildBeforeFeatureVersionThree`).
Two cases need a second failure. A shard that drops a voter with a full disk has four (`FullDiskTest.KnownIssueTwoNodesMayFailAfterAFullVoterWasDropped`; the shard serves if that disk is only low on space, and its voter stays).
A voter that fails during two overlapping moves is replaced by the first learner that is current, whatever its rack
(`KnownIssueRackMayFailAfterAVoterRestartedDuringOverlappingMoves`).

## Why the two remaining cases have no fix

Nothing was built for these.

- **A dropped voter.** A full disk stores no entry, so four nodes remain. Two failures can leave either of two disjoint pairs, and both cannot be quorums. Keeping the voter helps only if its space returns,
  and [exhausts its disk](../space/full-voter-exhausts-its-disk.md) otherwise, because its rows are what fills it. The full disk is the first of three faults.
- **Overlapping moves.** Let voter 3 and its successor be down, and the successor of voter 4 be current. If that learner replaces 3, five voters work and any two may fail, but one rack has three.
  If it replaces 4, only four work, and the loss of that rack still stops the shard unless 3 returns. So knowing the racks helps only if the leader also knows that 3 will return.
- **A drain of one of five machines** leaves four, with the guarantees of any cluster of four. Four voters would give two machines of one rack half of the votes, which is this entry's bug.
