# One shard without a survivor prevented the recovery of all others

**Found** as a lead of the independent tests, by reading. In the simulation, after the loss of three of four nodes, the plan failed with
"no node that answers has a replica of shard 1", so the shards that had a survivor stayed unavailable too.

**Cause.** `plan_recovery` returned the first error.

**Fix.** It plans the shards that have a survivor. `recover` then names the others, and exits with 1.

**Test.** `RecoveryPlanTest.ShardWithoutASurvivorDoesNotPreventTheRecoveryOfOthers`, which failed without the fix.

**Remains.** Calls that need a shard without a survivor wait, and no command replaces that shard (`KnownIssueCallToAShardWithoutASurvivorReturns`). Nothing is recovered if the controller has no survivor.

**Fixed from feature version 4** by [a new design](../../design/chunk-labels.md). The expected failures named above became regression tests.
