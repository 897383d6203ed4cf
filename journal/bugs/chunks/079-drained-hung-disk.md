# A rebuild onto a hung disk never ended (chunk groups)

- **Found by:** the independent test of the operator's tools, find 8.
- **Symptom:** after the `disk drain` that `status` advised, the rebuild made no progress.
- **Cause:** a draining disk counted as lost only while it did not answer. A node with a hung metadata disk never became dead.
- **Fix:** a stalled or failing draining disk is lost, so its handovers are redirected. From feature version 3, a node whose metadata disk is stalled for the dead node timeout becomes dead.
- **Test:** `HandoverTest.RebuildLeavesAHungSuccessorThatIsDrained` and `NodeWithAHungMetadataDiskIsRebuiltAndReturns`, which failed before the fix.
- **Cost and limits:** a long stall of a metadata disk now rebuilds all disks of its node. The moves of shard replicas are a separate fix.
