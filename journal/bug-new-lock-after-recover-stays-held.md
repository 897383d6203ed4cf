# A lock taken after a recovery was never released

**Found by** the independent retest of the operator's tools. [The expiry of a lost home shard's sessions](bug-new-lost-home-shard-blocks-mount.md), f13adecf, caused it.

**Symptom.** Five of eight nodes are lost, among them every voter of a mount's home shard. After `recover`, that mount locks a file in a shard that kept its majority, and writes to a recovered shard.
`LOCK_UN` then returns `EIO`, and no other mount gets the lock. That happened in 4 of 4 runs; one waited for 130 s. Without the write, the lock was released. No data is lost.

**Cause.** By reading, only recovered shards consult `lost_shards` in `check_recovery_fence`, so the others still grant locks to the session.
The first `kSessionExpired` ends it in the client, and no home shard is left to purge its locks.

**Why f13adecf stays.** At bc4610e the lock was released in 2 of 2 runs, but the write blocked for ever, which is worse.

**Fix.** Both parts use the ordinary fence, so a shard refuses the session's writes before it releases its locks. Neither fences an id that has not been issued, so the lost shard can return.

- `recover` lists the locks of all other shards, and fences the holders from lost home shards in each of them. A repeated command does only that. Administrators may now send `FenceSessionsRequest`.
- A recovered shard broadcasts the sessions that it has answered with `kSessionExpired`, as their home shard would.

**Rejected.** Fencing all ids of `lost_shards`, or each holder at a conflict, would expire the new sessions of a shard that has returned and is still listed.

**Still open.** A session that held no lock during `recover` can take one afterwards. That lock stays held until `recover` is repeated if the client ends without an unlock,
or, by reading, if the refusing leader fails before its broadcast.

**Test.** `PartialRecoveryTest.LocksTakenBeforeAndAfterTheRecoveryAreReleased`, whose second half was the expected failure. In one run each of the report's script, the old and the new lock stayed held
without the fix and were released with it, also for a mount without an old lock. `KnownIssueClientThatEndsAfterTheRecoveryLeavesNoLock` shows the open part.

**Cost**, not measured. With a lost shard, `recover` scans every shard's locks. An unlock after the refusal still returns `EIO`, as after any expiry.
