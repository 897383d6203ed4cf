# A node without the network of its clients kept its floating address

**Found by** the independent test of suspected bugs, find 18. The clients hung and lost their locks.

**Cause.** Only the link state was checked.

**Fix.** Each second a node pings up to eight of its clients, or those of its neighbors. If none answers three times, the neighbors ping them too. The node yields its addresses while an eligible neighbor reaches one.
Probing only other nodes would miss a failure between the node and the clients.

**Tests.** `AddressManagerTest.NodeYieldsItsAddressesWhileOnlyItsNeighborsReachItsClients` and `NodeWithoutConnectionsProbesTheClientsOfItsNeighbors` failed with the result of the probes ignored.

**Cost.** Eight pings per second and node.

**Clients that ignore pings** get ARP probes, which are evaluated separately in the same way. `NodeYieldsItsAddressesIfItsUnreachableClientsIgnorePings` failed with their result ignored.
A Linux guest that ignored pings waited 6.9 s when its node lost it. That costs eight broadcasts per second and node while no ping is answered.

**Remains:** routed clients that ignore pings (`KnownIssueNodeYieldsItsAddressesIfItsClientsAnswerNoProbe`), and a failure that leaves one sampled client reachable.

**Without connections,** as a retest found, nothing was probed. A node now keeps probing the last clients that it or its neighbors had. `NodeYieldsItsAddressesWhileNoClientIsConnected` failed before.
A node that has seen no client since its start still has no host to probe.
