# A shard stopped after its leadership went to a replica with unapplied entries

- **Found by:** the simulation's limit on the duration of calls.
- **Symptom:** 20 s after the last fault, a shard served nothing for 52 s. Its new leader was applying 3,000 entries through a tiny write-back cache.
- **Cause:** A transfer considered only the successor's log. A leader serves once it has applied that log, and resigns only if it applies nothing at all.
- **Fix:** A follower times one entry at a time from its commit until it is applied. While that takes over 1 s, it reports that it cannot lead.
- **Elections:** Such a replica still campaigns, because it may have the only complete log. If it wins, it replicates that log and transfers the leadership to a voter without a backlog.
  This only starts an ordinary transfer, and changes no rule of votes or commits.
- **Tests:** `HostTest.FollowerWithUnappliedEntriesDoesNotGetTheLeadership` and `ElectedReplicaWithUnappliedEntriesTransfersTheLeadership` failed without the fixes.
- **Cost:** If every follower has such a backlog, a node that stops cannot hand over.
