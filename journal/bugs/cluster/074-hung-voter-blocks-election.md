# After a power cut, a voter with a hung disk blocked the election of the other four

**Found by** the independent test of the replicated core, find 6. Six of 40 shards had no leader after 90 s, and `status` blamed the healthy nodes.

**Cause.** The hung voter had the best log. It could not campaign, and each of its refusals restarted the 30 s for which the others wait for an absent voter.

**Fix.** A replica that cannot campaign withholds its refusal, which is as safe as a lost message. It still refuses if it knows a later term, a leader, or a committed entry
that the candidate lacks. It drops its outdated list of awaited voters, which `status` had printed, and `status` counts it as absent. A disk that returned errors and also hung counted only as failing, and
campaigned in vain; Raft now treats it as stalled.

**Tests.** `FiveVoterTest.HungVoterWithABetterLogCountsAsAbsent` and `HostTest.FailingDiskThatAlsoHangsDoesNotCampaign` failed with the fix disabled. The script passes.
`VoterThatAnswersWithABetterLogIsNotOutvoted` asserted the bug, because it kept its voter from campaigning in the same way. It now drops that voter's requests, and
`HungVoterThatKnowsACommittedEntryIsNotOutvoted` covers the remaining refusal.

**Cost.** As with an absent voter, such an election tolerates one restored disk and not two. With `--replicas 5` it still needs all five.
