# Recovered shards never regained five voters

**Found by** the third independent test of the operator's tools. `node remove` of the lost nodes never returned.

**Cause.** Three voters [promote learners only in pairs](../cluster/070-even-voter-count.md). The first learners of some shards used up every node's limit of moves, so no shard got a second.

**Fix.** A learner that has caught up does not count as a move.

**Test.** `LostNodeTest.RecoveredShardsRegainFiveVoters` failed without the fix. The report's script passes.
