# `ENOSPC` beside two failed data disks and a full one

- **Found by:** seed 9301766 of the simulation with `--workload lock`, at 964db60.
- **Symptom:** three writes of one byte got `ENOSPC`. Each of four active nodes had one data disk: one was lost, one hung, and one was full. They should have succeeded or waited.
- **Cause:** the capacity omits an absent disk, so three copies need the full one. `find_bytes_of_degraded_group` finds no group with a working majority and no full member. The controller then reports
  0 bytes, which refuses even an empty file. This was inferred from the seed's faults, and the test gets that error from the same ones.
- **Why it is open:** the attempt below failed. Counting an absent disk's last space would make calls wait until it is declared dead.
- **Test:** `FullRackTest.KnownIssueTwoFailedDisksBesideAFullDiskCauseNoSpaceError`.

**Failed attempt.** 016d1c3 counted the space of groups without a working majority. The admitted writes then [filled the last disk](waiting-write-fills-last-disk.md), so it was undone.

**Fixed** by [the admission point](../../design/space-admission.md), which counts the space that is about to return. The test is now a regression test.
