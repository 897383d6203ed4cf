# A move within a quota caused `EDQUOT`, or suspended the quota

**Found by** [an independent test](../../reviews/usage-and-quotas.md), and kept as two expected failures with 80 levels.

**Cause.** A moved directory reports zero to its old parent and its total to the new one. Each report climbed one level per round of 1 s, so the common ancestor had only one of them for up to 80 s.

**Fix.** While the cluster has a quota, the reports that follow a move are urgent: the receiver passes them on at once, without the other sources of its round. The controller lowers a level only after two low readings.

**Not built.** The common ancestor could hold its total until both reports of a move have arrived. That would be exact, but needs stored state for each move, and must survive moves of the directories between.

**Cost.** With quotas, a move causes about three log entries per level at once, which rounds would have merged. Refusals end 1 s later. One field of feature version 5.

**Remains.** While a shard between the two parents has no leader, or for continuous moves of most of a quota's data, the total is still wrong.

**Tests.** `QuotaTest.MoveFromADeepDirectoryCausesNoRefusal` and `RefusalsContinueAfterAMoveWithinTheTree` were the expected failures.
