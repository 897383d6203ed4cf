# A voter that missed a shard's creation does not count after another voter is lost

- **Found by:** seed 9503083 of the simulation at 110e0ef. It has not been shown on real processes.
- **Symptom:** shard 7 had no leader 120 s after the last fault, although all four nodes answered. `status` said that it waited for node 3.
- **Trace:** the controller added the shard on nodes 1, 2 and 3 at 3.0 s, when node 1 had been isolated for 1 s. Nodes 2 and 3 elected node 2 and committed four entries.
  Node 3 lost its metadata disk at 3.03 s. After the partition, a vote request created an empty, unverified replica on node 1.
- **Cause:** a replica that a message creates is unverified, as after a reboot (`LaneHost::create_replica_for`), and only a leader verifies it.
  One verified voter of three is no majority, and a joint election needs all three, including the lost disk.
  `abandon_if_stuck` does not apply: the controller saw the leader at 4.0 s, cleared `initial_disks` and set `accepts_directories`. Without `initial_disks`, node 1 does not bootstrap a verified replica either.
- **Classification:** a product bug that costs availability. The injector damaged one disk, which is within its budget. The documented wait requires a reboot of the second voter, and node 1 never restarted.
- **Remedy:** `reelfs recover --lost-node N --accept-data-loss`, which also expires all sessions.
- **Fix:** the controller keeps an added shard closed, unmoved and abandonable until its leader has verified every founding voter. It does not wait if one of them is dead, draining or has another disk.
  Letting a process verify its first replica of a newer shard was rejected, because that changes which votes count.
- **Cost:** while a founding voter is silent, and not yet dead, the added shard gets no directories.
- **Remaining:** the shards of the first map accept directories from the start, and cannot be abandoned.
- **Test:** `IsolatedFoundingVoterTest.ElectsLeaderIfIsolatedDuringShardCreation` was an expected failure.
  `ElectsLeaderIfIsolatedAfterShardCreation` starts the partition 2 s later.

Seed 9509106 of the same build also ends without leaders, there of two shards and the controller, and calls never return. Its [cause differs](drain-keeps-failed-voter.md).
