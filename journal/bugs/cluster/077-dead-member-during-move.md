# A node that died during its rebuild was never replaced in a moving shard

**Found by** the independent test of the replicated core, find 7. After 121 s the dead node was still a voter of 11 of 21 shards.

**Cause.** The dead learner kept the move from settling, and a moving shard replaced only its destination.

**Fix.** A member that does not work is replaced whatever else is pending. Only the move of a working voter waits. The balancer takes the pending members from
the leader's configuration, instead of assuming that there is one, at the end of the list.

**Test.** `PendingMoveTest.DeadVoterIsReplacedAndADrainingOneWaits` failed with the old condition. The script passes.
