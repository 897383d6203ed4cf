# The upgrade procedure could stop a majority

**Found by** the independent test of the operator's tools.

**Symptom.** With two nodes per machine and one dead machine, `safe-to-stop` accepted both nodes of another. All creates waited while both were stopped.

**Cause.** The rebuild had put two of three voters on one machine. `safe-to-stop` judged one node, while operators stop machines.

| Attempt | Result |
|---|---|
| The runbook checks and restarts one node at a time | Left no check for the stop of a whole machine. A tester's script showed the bug in 3 of 3 runs. |
| `--node` can be repeated, and those nodes are checked together | The same script still showed it. The unsafe use remained the default, and the runbook of 0.4.0 does not know the form. |
| Always check the whole machine | Not built. It would refuse the restart of one node for as long as its machine has a majority, and every restart in a cluster on one machine. |

**Fix.** By default the command counts all nodes with the host of a named node as stopped. `--node-only` checks only the named nodes, and a refusal names that option.
A cluster on one host is checked by node, because its machine is never safe to stop.

**Tests.** `SafeToStopCommandTest.RefusesANodeWhoseMachineHasAMajority` fails without the fix. `ColocatedNodesTest` covers the grouping. The tester's script passes.

**Cost.** A script that restarts one node at a time waits while its machine has a majority, until it gets `--node-only`. On two machines, one always has.

**Remains.** Nodes of one machine with different hosts in their addresses count as separate machines, as they do for the placement.
