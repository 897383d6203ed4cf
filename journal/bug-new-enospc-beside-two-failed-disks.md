# `ENOSPC` beside two failed data disks and a full one

- **Found by:** seed 9301766 of the simulation with `--workload lock`, at 964db60.
- **Symptom:** three writes of one byte got `ENOSPC`. Each of four active nodes had one data disk: one was lost, one hung, and one was full. They should have succeeded or waited.
- **Cause:** the capacity omits an absent disk, so three copies need the full one. `find_bytes_of_degraded_group` finds no group with a working majority and no full member. The controller then reports
  0 bytes, which refuses even an empty file. This was inferred from the seed's faults, and the test gets that error from the same ones.
- **Fix:** a group also counts while only a minority works, unless its majority has been declared dead. The space is that of its working members. A silent node's space counts in the same way.
  The metadata disks must still have space, so their reserve is not at stake.
- **Cost:** writers use the groups on the metadata disks. Once those are closed, writes wait until a disk returns or is dead, instead of failing at once.
- **Tests:** `FullRackTest.TwoFailedDisksBesideAFullDiskDoNotStopWrites` failed before. `TwoDeadDisksBesideAFullDiskStopWrites` shows that `ENOSPC` returns after the dead node timeout.
  The seed belongs to an earlier build, and was not replayed.
