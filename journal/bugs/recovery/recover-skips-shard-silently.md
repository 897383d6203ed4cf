# `recover` succeeded although it had skipped a shard

**Found by** the independent test of the operator's tools, as a [lead from reading](../../reviews/storage-leads.md).

**Symptom.** `recover` exited with 0 while a shard stayed without a leader.

**Cause.** It planned only shards that waited for nothing but the nodes of `--lost-node`, and did not report the others.

**Fix.** It names each shard that also waits for another node, and exits with 1.

**Test.** `RecoveryPlanTest.ShardThatAlsoAwaitsAnUnnamedNodeIsReported` tests the check, but not the command.
