# The upgrade procedure could stop a majority

**Found by** the independent test of the operator's tools.

**Symptom.** With two nodes per machine and one dead machine, `safe-to-stop` accepted both nodes of another. All creates waited while both were stopped.

**Cause.** The rebuild had put two of three voters on one machine. The runbook checked each node, and then restarted them together.

**First fix.** The runbook checks and restarts one node at a time. That left no check for the stop of a whole machine.

**Fix.** `safe-to-stop` accepts `--node` several times, and checks the cluster without all of those nodes.

**Rejected.** Always checking the node's whole machine. It would refuse the restart of one node for as long as its machine has a majority, and every restart in a cluster on one machine.
A separate command for each node still accepts each: its answer is true, and it cannot know that the other node will stop too.

**Test.** `StatusTest.TwoNodesThatAreEachSafeToStopAreRefusedTogether`.
