# An absent data disk beside a full one stopped all writes

- **Found by:** the second independent test of the core, find 5, and the retest of the rebuild's fix, find 4. The released build has both.
- **Symptom:** with one of four data disks full, another node's restart gave `ENOSPC`. Three machines got it at 61% after the loss of one disk, although the loss of the whole machine stopped no write.
- **Cause:** the capacity required space for three copies, while writers accept a majority in a group whose third member is absent.
- **Fix:** the capacity is at least what one such group still takes.
- **Tests:** `FullRackTest.RestartBesideAFullDiskDoesNotStopWrites` and `MachineThatHasLostADiskDoesNotStopTheWritesOfThree` failed before. Both scripts pass.
- **Cost and limits:** that data has two copies until a disk returns or is added, and `df` shows only one group's space. Clusters without data disks are unchanged.
- **Retest:** an independent retest found that a hung or failing disk still gave `ENOSPC`, because it did not count as absent. It now does. `FullRackTest.HungDiskBesideAFullDiskDoesNotStopWrites` failed before.
