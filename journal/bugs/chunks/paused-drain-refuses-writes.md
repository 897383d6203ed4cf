# A paused drain left little space for writes

- **Found by:** the independent retest of storage, find 3.
- **Symptom:** in a cluster that was 55% full, a `disk drain` that could not fit was accepted. Writes soon got `ENOSPC`, and `status` never advised `disk resume`.
- **Cause:** the drain filled its destinations up to the margin of 10% and paused, and the capacity omits the draining disk.
- **Fix:** the controller refuses a drain if [the planner's forecast](../space/drain-or-rebuild-fills-cluster.md) does not fit. One that stops fitting later makes `status` `degraded`, which names `disk resume`.
- **Tests:** `GroupPlannerTest.DrainThatDoesNotFitIsRefusedUnlessItsDiskHasFailed`, `FullRackTest.DrainThatStopsFittingDegradesTheStatus` and `DataDiskTest.StatusNamesTheCommandThatCancelsADrain`.
  The first and the last failed before their changes. The second was rewritten afterwards, and checks a text that did not exist. The tester's script passes by the refusal.
- **Cost and limits:** a rack that is retired machine by machine can be refused, because each drain assumes that the others stay. A failed disk or a stopped node is never refused.
