# A drain or a rebuild filled one rack, and so the cluster

- **Found by:** the independent test of maintenance procedures.
- **Symptom:** a cluster that was 60% full returned `ENOSPC` after `disk drain`, or after the death of one machine.
- **Cause:** moves filled the disks of the best failure domain completely. The planner also charged no space for a fragment whose destination had another fragment of the same group.
- **Fix:** a drain keeps 10% of each destination and the spread, or pauses. A rebuild keeps that margin if it cannot fit into its rack or the cluster anyway. Sizes are looked up per fragment.
  With only that, both scripts still failed in one run: a handover can finish before its disk has reported the bytes. The planner now charges those too.
- **Test:** `GroupPlannerTest.DrainOrRebuildThatDoesNotFitItsRackLeavesSpaceForWrites`, which failed before the fix.
- **Cost and limits:** new data still needs that rack, so clients can write only the margin until disks are added. A rebuild that barely fits is completed.
- **Still open:** on real processes the drain then passed in three of three runs, but the rebuild still filled the rack in three of three. That cause is not traced.
