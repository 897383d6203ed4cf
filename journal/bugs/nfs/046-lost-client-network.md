# A node without the network of its clients kept its floating address

**Found by** the independent test of suspected bugs, find 18. The clients hung and lost their locks.

**Cause.** Only the link state was checked.

**Fix.** Each second a node pings up to eight of its clients, or those of its neighbors. If none answers three times, the neighbors ping them too. The node yields its addresses while an eligible neighbor reaches one.
Probing only other nodes would miss a failure between the node and the clients.

**Tests.** `AddressManagerTest.NodeYieldsItsAddressesWhileOnlyItsNeighborsReachItsClients` and `NodeWithoutConnectionsProbesTheClientsOfItsNeighbors` failed with the result of the probes ignored.

**Cost.** Eight pings per second and node.

**Clients that ignore pings** get ARP probes, which are evaluated separately in the same way. `NodeYieldsItsAddressesIfItsUnreachableClientsIgnorePings` failed with their result ignored.
A Linux guest that ignored pings waited 6.9 s when its node lost it. That costs eight broadcasts per second and node while no ping is answered.

**For a routed client,** the ARP probe goes to the next hop, which answers for it. A node that knows no client probes the default router of the interface.
`NodeYieldsItsAddressesIfItLosesTheRouterOfClientsThatIgnorePings` and `NodeYieldsItsAddressesIfItLosesItsRouterBeforeAnyClientHasConnected` fail without that.
Probing the other nodes' floating addresses would need no router, but two nodes behind one failed switch would then confirm each other, and take the addresses of the healthy one.

**Remains:** clients that answer neither probe (`KnownIssueNodeYieldsItsAddressesIfItsClientsAnswerNoProbe`), and the loss of only some clients that ignore pings.

**Without connections,** as a retest found, nothing was probed. A node now keeps probing the last clients that it or its neighbors had. `NodeYieldsItsAddressesWhileNoClientIsConnected` failed before.
A node without a router that has seen no client since its start still has no host to probe.

**The loss of some clients** went unnoticed while one of the eight answered. `PartialLossMonitor` now pings all connected clients in turn, 48 at a time, and the neighbors ping those that are silent three times.
A node that misses a client which a neighbor has reached three times becomes a *fallback*: it yields to every other eligible candidate, but holds an address that none of them would.
Making it ineligible was rejected by reasoning: if one switch cuts all candidates off from a few clients, their address would have no holder for any client. Earlier releases see a fallback as ineligible, and take its addresses.

That costs up to 48 more pings per second and node, and as many for each neighbor that has silent clients. One client whose firewall drops the pings of only one node moves that node's addresses.
The tests are `NodeYieldsItsAddressesWhileItCannotReachOneOfManyClients`, `ClientsThatNoNodeReachesMoveNoAddressAndHideNoOther` and `EveryAddressKeepsAHolderIfEachNodeLosesAClient`. It was not run with real NFS clients.
