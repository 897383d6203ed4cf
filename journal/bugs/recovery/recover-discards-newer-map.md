# `recover` restored a removed export

**Found by** reading, and shown by an independent tester (a model) in 3 of 3 runs.

**Symptom.** A node that was not lost was stopped during `recover`. Only it had the map without the export. The command failed after it had recovered the controller, and the export was listed again.

**Cause.** The recovered controller adopts the newest map of the nodes that report. The check for other absent nodes came after the recovery.

**Fix.** The command refuses to recover the controller while a node neither answers nor is named as lost, as it does before a shard restarts empty.

**Test.** `RecoveryPlanTest.ControllerIsNotRecoveredWhileAnUnnamedNodeIsAbsent`.

**Cost.** Every absent node must be started or named.

**Remains** (by reading). A node that answers the command, but cannot report to the controller, can still have a newer map.
