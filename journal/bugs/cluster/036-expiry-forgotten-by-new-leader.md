# After a leader change, an expired session overwrote the next lock holder's files

**Found by** the independent test of the suspected bugs, find 5. `idle-load.md` had recorded it as the price of an optimization.

**Symptom.** Up to 39 of 144 synced files had the bytes of expired sessions.

**Cause.** A shard without rows of a session acknowledged its expiry, and logged it up to a minute later. A leader that was elected meanwhile served before the home shard had answered it.

**Fix.** The deferred logging is deleted: a shard commits the fence before it answers. A new leader still asks the home shards in feature version 2, where its predecessor may run the older release.
Delaying a session's first change until its home shard answers was rejected, because every shard would then depend on every home shard.

**Cost.** Each shard logs two entries per home shard and second in which sessions end. `IdleLoadTest.EndOfSessionIsNotLoggedByEveryShard` required the deleted mechanism, and now checks that bound.

**Limit.** A lock still fences only its own file. The shards learn of an expiry at different times, and a shard without a leader learns of it after the election.

**Test.** `SessionLifecycleTest.SessionThatNeverUsedAShardIsFencedThereAcrossALeaderChange` now requires the logged row, and failed before the fix. The report's script passes: 0 of 144.
