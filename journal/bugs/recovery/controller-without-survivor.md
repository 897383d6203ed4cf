# `recover` failed if the controller had lost every replica

**Found by** 16 of 85 seeds in [the design of the labels](../../design/chunk-labels.md).

**Cause.** The command refused to restart the controller empty, although every node has a copy of its only essential row, the cluster map.

**Fix.** From feature version 5 it restarts empty on the node with the newest map, in the epoch after that map's. Every other node must answer or be named as lost.
This is no new protocol: it equals the recovery from a survivor with an empty log, which also continues from the newest map of the nodes.
The planner puts that node among the controller's replicas. The other nodes get that map from their peers, and the command waits for that.

**First failure.** The new controller never got a report, because a search asks only the replicas in the map. A hint in the route did not help: the reports leave from another lane. After a failed round, a search for the controller now also asks its own node.

**Lost.** The results of earlier commands, the measured request rates, and map versions that no surviving node had.

**Test.** `PartialRecoveryTest.ControllerWithoutASurvivorIsRecovered` was the expected failure. It now also repairs the tree, and starts the lost nodes again.
