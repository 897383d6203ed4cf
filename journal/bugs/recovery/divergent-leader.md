# A leader whose rows were known to be wrong kept serving

**Found by** the review of the known limits, and then shown in the simulation with a row that was stored past Raft.

**Cause.** The comparison of the replicas only reported its result.

**Fix.** From feature version 3 it also tells a replica that differs from the majority to avoid the leadership. That replica resigns, and leads only if no other voter can.

The replica stores that finding with its rows and reports it to `status`, until a comparison finds it equal.

**Tests.** `ReplicaRowsTest.LeaderWithDivergentRowsResigns` and `DivergenceOutlastsRestartsUntilTheRowsAreEqual`. Without the fixes the leader returned an inode that does not exist.

**Limits.** Rows with valid checksums can differ only through a fault outside the assumptions, such as bad memory. They are served until the next comparison
(`KnownIssueDivergentRowIsNotServedBeforeAComparison`). Preventing that requires a majority to evaluate every request. The replica is not rebuilt automatically, because it may be the only right one.
