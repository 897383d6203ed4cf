# A drain or a rebuild filled one rack, and so the cluster

- **Found by:** the independent test of maintenance procedures.
- **Symptom:** a cluster that was 60% full returned `ENOSPC` after `disk drain`, or after the death of one machine.
- **Causes:** a trace of every disk's space per second showed the last two.
  - Moves filled the disks of the best failure domain completely. The planner charged no space for a second fragment of a group on one disk, nor for bytes that a disk had not reported yet.
  - A full disk kept giving members away until compaction returned their space. It went from 349 to 136 MiB of live data, stayed full, and filled the other disk of its rack.
  - One client fills its gateway's disk first, so the survivor of a rack can be nearly full before any rebuild. The capacity was then 0, although the loss of the whole rack would have stopped no write.
- **Fixes:**
  - The planner runs all pending moves on a copy of the map. Unless they leave 10% of the capacity or half of the available space, each destination keeps 10%. This replaced an estimate per rack, which completed a rebuild that barely fitted.
  - The space that compaction will free counts for a full disk.
  - A rack with an absent data disk is not needed for new copies.
- **Tests:** `GroupPlannerTest.DrainOrRebuildThatDoesNotFitItsRackLeavesSpaceForWrites`, `RebuildThatBarelyFitsLeavesSpaceForWrites`, `FullDiskKeepsItsMembersWhileCompactionCanFreeItsSpace`,
  `MachineOfANearlyFullClusterIsReplaced` and `FullRackTest.RackThatHasLostAMachineDoesNotStopWrites`. Each failed before its fix. The tester's script then passed 8 of 8 runs.
- **Cost and limits:** data that does not fit waits with less redundancy, and new copies can be in two racks; `status` is `degraded` for both. Planning an evacuation takes about twice the work.
  A rack of nodes without data disks is still needed, because its disks also hold metadata. Clients can fill its margin.
- **Retest:** an independent retest found that every forecast fitted while the available space was 0, and that running handovers hid members from it. The forecast now finishes those first,
  checks the space without an incomplete rack too, and fails if members stay for lack of space. `FullClusterRefusesADrain`, `RunningMovesDoNotHideTheSizeOfADrain` and `RebuildBesideAFullRackLeavesSpaceInTheOthers` failed before.
  `FullRackTest.ClientWritesThroughoutARebuildThatDoesNotFitItsRack` and `ClientWritesAfterTheRequestForADrainThatDoesNotFit` repeat the testers' scripts in the simulation. Both get `ENOSPC` with the earlier planner.
