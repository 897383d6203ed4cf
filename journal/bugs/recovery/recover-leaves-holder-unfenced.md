# A recovery released a lock without fencing its holder

**Found by** the independent test of 77e8fd6, which released [the locks of a lost home shard's sessions](lock-after-recover-stays-held.md). No release had it.

**Symptom.** A surviving node restarted during `recover`. The former holder of a lock file then overwrote the next holder's synced data without an error, in 2 of 2 runs.

**Cause**, from reading. The lock's shard applied the fence and removed the lock, while the data file's shard had no quorum. The repeated command found sessions only by their locks, so it fenced nothing.

**Fix.** The commit was undone, because a lock that stays held loses no data. Sending every shard the union of all shards' expired sessions was not tried.

**Test.** The report's script passes without that commit. `PartialRecoveryTest.KnownIssueLockTakenAfterTheRecoveryIsReleased` shows that the lock stays held.
