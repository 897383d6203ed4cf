# A lock taken after a recovery is never released

**Found by** the independent retest of the operator's tools. [The expiry of a lost home shard's sessions](lost-home-shard-blocks-mount.md), f13adecf, caused it.

**Symptom.** Five of eight nodes are lost, among them every voter of a mount's home shard. After `recover`, that mount locks a file in a shard that kept its majority, and writes to a recovered shard.
`LOCK_UN` then returns `EIO`, and no other mount gets the lock. That happened in 4 of 4 runs; one waited for 130 s. Without the write, the lock was released. No data is lost.

**Cause.** By reading, only recovered shards consult `lost_shards` in `check_recovery_fence`, so the others still grant locks to the session.
The first `kSessionExpired` ends it in the client, and no home shard is left to purge its locks.

**Why f13adecf stays.** At bc4610e the lock was released in 2 of 2 runs, but the write blocked for ever, which is worse.

**Failed attempt.** In 77e8fd6, `recover` listed the locks of all other shards and fenced the holders from lost home shards in each, and a recovered shard broadcast the sessions that it had refused.
That released the locks, but [could lose data](recover-leaves-holder-unfenced.md), so it was undone.

**Not tried.** Every shard could fence the session ids of `lost_shards`, so that `SessionFence` purges their locks. That needs a rule for a listed shard that returns.

**Message.** `recover` said that it releases the locks of all sessions. It now names this exception.

**Test.** `PartialRecoveryTest.KnownIssueLockTakenAfterTheRecoveryIsReleased`. Without its write, the second session gets the lock.

**Fixed from feature version 4** by [a new design](../../design/chunk-labels.md). The expected failures named above became regression tests.
