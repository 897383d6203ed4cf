# Requests to `.snapshot` waited for lost machines

**Found by** the independent retest of exports, find 3.

**Symptom.** After `recover`, copying five files from a snapshot took 6 to 36 s. `export add` stored its change, but failed as unconfirmed.

**Cause.** The map lists the lost replicas until they are replaced. Each confirmation of the map polled them before it asked the controller, and the command required a majority of them.

**Fix.** A confirmation polls failed nodes only if the controller does not answer. The command accepts a recovered shard whose remaining voters all have the map.

**Tests.** `MapConfirmationTest.DoesNotWaitForTheLostNodesOfAForcedRecovery` and `ExportChangeIsConfirmedAfterAForcedRecovery` failed without the fix. The report's script copies in 0.08 s.

**Cost.** Without a controller, a confirmation that needs a node which was marked as failed takes up to 1 s longer.

**Remains.** A confirmation waits for a node that has just failed until its silence is noticed (`KnownIssueDoesNotWaitForASilentMinority`). Ending at the first majority would miss a new snapshot
that only a minority has stored.
