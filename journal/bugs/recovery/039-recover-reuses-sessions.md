# `recover` issued session ids again

**Found by** the independent tests of the operator's tools (find 4) and of the consensus (find 1).

**Symptom.** A `mkdir` of a new mount succeeded and created nothing, because a shard replayed the reply of a discarded session with the same id.

**Cause.** The recovery rolls back the home shard's session counter, and other shards keep their request records.

**Fix.** The session counter skips as the [inode counter](038-recover-reuses-inodes.md) does. The skipped ids have no session, so the home shard reports them as expired, and every shard fences them and
purges their records and locks. NFS client ids are session ids.

**Test.** `RecoveredIdentifierTest.DiscardedSessionsExpireAndTheirIdsAreNotIssuedAgain` failed before the fix. Both reports' scripts pass.
