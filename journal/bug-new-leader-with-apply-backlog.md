# A shard stopped after its leadership went to a replica with unapplied entries

- **Found by:** the simulation's limit on the duration of calls.
- **Symptom:** 20 s after the last fault, a shard served nothing for 52 s. Its new leader was applying 3,000 entries through a tiny write-back cache.
- **Cause:** A transfer considered only the successor's log. A leader serves once it has applied that log, and resigns only if it applies nothing at all.
- **Fix:** A follower times one entry at a time from its commit until it is applied. While that takes over 1 s, it reports that it cannot lead.
- **Test:** `HostTest.FollowerWithUnappliedEntriesDoesNotGetTheLeadership` failed without the fix.
- **Cost and limits:** If every follower has such a backlog, a node that stops cannot hand over. Such a replica can still win an election after its leader has failed.
