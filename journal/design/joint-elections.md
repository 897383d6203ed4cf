# Joint elections

A joint election counts [unverified votes](raft-rollback.md). It had two problems.

1. **It lost an acknowledged entry.** X reboots, campaigns, gets Y's vote and pauses. Y wins the next term with Z and commits. Z is
   restored, and X continues and gets Z's vote. X had won "unanimously" with votes that never held at one time.
2. **It needed every voter**, so one machine that did not return from a power cut stopped the cluster.

## The rules

| Rule | Without it | Test that then fails |
|---|---|---|
| Nobody is verified until the electors hold the winner's first entry. | The restored elector has forgotten a vote for the absent fifth voter, which wins a later term with an elector that lacks the entry. | `WinnerCommitsNothingWhileAnAbsentCandidateCanStillWin` |
| An unverified vote counts only from the incarnation that granted the pre-vote. | Two disks are restored and repaired in turn during one paused election. Both vote twice, and the term has two leaders. | `CandidateDoesNotAddUpTheVotesOfSuccessivelyRestoredDisks` |
| The electors number a majority plus the allowed restored disks. | See below. | `ThreeOfFourVotersElectNobodyWhileTheGroupGrowsToFive` |

Either of the first two rules fixes problem 1 with three voters. Four of five need both. A second round of votes would do the same
as the second rule, for one more round trip. No message changed, so 0.2.0 nodes vote and follow as before. An election that a 0.2.0
node wins still has problem 1.

Within one configuration, three of four voters would suffice, because they share two voters with any majority of four. A majority
of the next configuration, which has five, can contain only two of those four, and then shares just the restored one. The rule
therefore takes 4 of 4 and 5 of 6.

## Costs of the first rule

- The winner can lose an elector before the first entry is stored, and would then lead for ever without committing. It steps down.
  The 30 s count from the last leader that committed, so the next election does not wait again.
- A voter that was down for long needs a snapshot before it can hold the first entry, and the shard would wait for the transfer. With
  five voters, any four electors suffice. If every voter took part, there is no absent candidate and the second rule alone is enough,
  so an elector that needs a snapshot counts once it has answered the winner.

## A reboot during the replacement of a disk

A new disk becomes a voter one commit before its predecessor is removed. If its node rebooted in between, the group had two verified
voters of four, one unverified and one that never returns, and elected nobody. The test of merges met that once. 279 further seeds did
not, and a test that cuts the power at each change of members meets it at once.

Removing the predecessor first was rejected: two voters elect unanimously, and the majority of the next configuration may contain only
the restored one of them. Instead the two verified voters now elect together with either disk of the third node. No other voter changes
while a node has two, so every majority of the neighboring configurations contains a verified elector.

## Why 100,000 seeds missed problem 1

It takes five events in order within one election: the reboot, a lost vote request, the pause, the restore, and a partition that
leaves X with Z. The cluster simulation injects at most three faults before it heals all of them. The random core test had no pause:
its nodes tick at one rate, so a candidate timed out about when the others started their next election.

| Test, with the old behavior planted as `raft.trust_joint_votes` | Failing seeds |
|---|---|
| Core test without pauses | 0 of 6,000 |
| Pausing any candidate or new leader at a random step | 0 of 300 |
| Pausing mostly unverified ones just before a response, and resuming beside a restored disk | 4 of 400 |
| The same with fewer other faults (chosen) | 4 of 300 |
| Cluster simulation with only the fault `resume_candidate_after_rollback` | 23 of 24 |

The random tests are still weak here. With only one of the first two rules removed, the core test passes 1,500 seeds, and only the
scripted tests fail.
