# A survivor that had missed a recovery repeated its epoch

**Found by** reading, as the remainder of [two](038-recover-reuses-inodes.md) [fixes](second-survivor-misses-recovery.md). The simulation then reproduced it.

**Symptom.** A replica was absent during one `recover`, and was the survivor of the next. Both recoveries had the same epoch, and so the same change counters.
Only a random offset separated their inode numbers.

**Cause.** The survivor added 1 to the epoch of its own term.

**Fix.** The controller counts every `recover` in `maximum_recovery_epoch` before a metadata shard is recovered. From feature version 5, the survivor uses at least that epoch,
as a shard that restarts empty already did. Its first leader then skips the identifiers of each epoch that it has missed.

**Test.** `LostNodeTest.SurvivorThatHasMissedARecoveryUsesALaterEpoch`.

**Cost.** The bound of about 300 recoveries now counts every run in the cluster, also one that failed or did not involve the shard.

**No fix is possible** for two remaining cases.

- The controller is also recovered from a replica that missed the first recovery, and no node that answers has a later map. Take a second run without the first recovery.
  All reachable disks are equal in both, so any deterministic choice of an epoch gives what the first recovery may have chosen. The random offset remains the only defense.
- A release without the count has run recoveries, and every replica that took part is lost. Their number is then stored nowhere. Each finite assumption, at present eight, has a longer history.
