# A node that accepts no connections is never declared dead

**Found by** the independent test of the operator's tools. A fourth node was added whose firewall dropped incoming connections.

**Symptom.** It received replicas and chunk groups. After one more failure, 3 to 10 of 40 creates blocked. `node remove` did not finish. No data was lost, and `status` named the node.
With that node stopped, nothing blocked and the removal finished.

**Cause** (from reading). The controller takes a node for alive as long as it reports, which it does through its own outgoing connection.

**Fix.** From feature version 3, the controller calls every reporting node twice per dead node timeout (`UnreachableNodeDetector`), and after a failure in every round.
Its own failure is not sufficient evidence, so it repeats the call through up to five other nodes, which rotate. A probe fails if one that it reaches cannot reach the node either, and none can.
A node whose probes have all failed for the dead node timeout is planned for like a silent one, until a probe succeeds. No format changes, and the planner sees only what lost reports would also cause.
No node is added to that set while more than a third fail, because such a cluster may still work on its open connections.

**Cost.** Detection takes up to 1.5 times the timeout. A new leader of the controller reactivates a dead node only after a probe, about 1 s later than before.

**Tests.** `FirewalledNodeTest.IsDeadUntilItAcceptsConnections` and `CanBeRemoved` failed before. `NodeThatOnlyTheControllerCannotReachStaysActive` checks the relays.
They replace the script `firewalled_node_keeps_its_copies.py`, in which 0 of 40 creates blocked with the fix.

**Old connections.** A node that still answered on an older connection counted as reachable. A probe that succeeds is now repeated on a new connection (`RelayRequest::needs_new_connection`), also by the relays.
A host that accepts the connection but is late with the handshake counts as reachable, so that a storm of clients makes no node dead. That costs one handshake per node and probe.
`FirewalledNodeTest.IsDeadAlthoughOldConnectionsWork` was an expected failure.
