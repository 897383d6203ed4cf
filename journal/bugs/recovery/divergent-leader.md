# A leader whose rows were known to be wrong kept serving

**Found by** the review of the known limits, and then shown in the simulation with a row that was stored past Raft.

**Cause.** The comparison of the replicas only reported its result.

**Fix.** From feature version 3 it also tells a replica that differs from the majority to avoid the leadership. That replica resigns, and leads only if no other voter can.

The replica stores that finding with its rows and reports it to `status`, until a comparison finds it equal.

**Tests.** `ReplicaRowsTest.LeaderWithDivergentRowsResigns` and `DivergenceOutlastsRestartsUntilTheRowsAreEqual`. Without the fixes the leader returned an inode that does not exist.

**Limits.** Rows with valid checksums can differ only through a fault outside the assumptions, such as bad memory. They are served until the next comparison
(`KnownIssueDivergentRowIsNotServedBeforeAComparison`), and a change that is based on them reaches every replica (`KnownIssueChangeOfADivergentRowIsNotCommitted`).
The leader cannot prevent that alone: it has the same rows and messages as in a run in which those rows are right. A majority would have to evaluate every request. The replica is not rebuilt automatically, because it may be the only right one.
