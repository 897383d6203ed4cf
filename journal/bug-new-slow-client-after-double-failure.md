# A client stays slow after a double failure (open)

**Found by** the simulation: seed 1444 of 2,000 at 5d5e6d4.

**Symptom.** "writes are blocked 10 s after a double failure". The client's calls complete, but too slowly. The run reports no wrong answer.

**Cause.** Not confirmed. The client keeps trying the dead nodes first, probably because it suspects every node after the failure.

**Test.** None. `reelfs_simulate --seed 1444` shows it only at that commit, because each change of the code changes the random stream.

**Possibly related.** Three uncommitted builds each failed one seed after a double failure: twice with blocked writes, once of them for 60 s, and once
with a shard that had no leader. Their cause was not found.
