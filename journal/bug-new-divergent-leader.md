# A leader whose rows were known to be wrong kept serving

**Found by** the review of the known limits, and then shown in the simulation with a row that was stored past Raft.

**Cause.** The comparison of the replicas only reported its result.

**Fix.** From feature version 3 it also tells a replica that differs from the majority to avoid the leadership. That replica resigns, and leads only if no other voter can.

**Test.** `ReplicaRowsTest.LeaderWithDivergentRowsResigns`. Without the fix the leader kept returning an inode that does not exist.

**Limits.** Rows with valid checksums can differ only through a fault outside the assumptions, such as bad memory. They are served until the next comparison, also after a restart
of that node. The replica is not rebuilt automatically, because it may be the only right one.
