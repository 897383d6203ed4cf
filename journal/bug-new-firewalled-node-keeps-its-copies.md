# A node that accepts no connections is never declared dead (open)

**Found by** the independent test of the operator's tools. A fourth node was added whose firewall dropped incoming connections.

**Symptom.** It received replicas and chunk groups. After one more failure, 3 to 10 of 40 creates blocked. `node remove` did not finish. No data was lost, and `status` named the node.
With that node stopped, nothing blocked and the removal finished.

**Cause** (from reading). The controller takes a node for alive as long as it reports, which it does through its own outgoing connection.

**Fix.** None was tried. The controller's own failed calls are not sufficient evidence: a controller that cannot connect would declare all other nodes dead.

**Test.** `tests/known_bugs/recovery/firewalled_node_keeps_its_copies.py` expects the failure.
