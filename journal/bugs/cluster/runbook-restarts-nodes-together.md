# The upgrade procedure could stop a majority

**Found by** the independent test of the operator's tools.

**Symptom.** With two nodes per machine and one dead machine, `safe-to-stop` accepted both nodes of another. All creates waited while both were stopped.

**Cause.** The rebuild had put two of three voters on one machine. The runbook checked each node, and then restarted them together.

**Fix.** The runbook checks and restarts one node at a time, and requires `healthy` before a whole machine stops. The program is unchanged: `safe-to-stop` checks one node.

**Test.** None.
