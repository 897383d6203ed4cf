# Floating addresses had no holder although the cluster served

**Found by** the second independent test of clients, find 2: after the loss of a rack, or after `node add` for machines that were not yet installed.

**Cause.** A takeover needed a majority of the neighbors in the ring, which includes nodes that have never run. Only five nodes could hold an address.

**Fix.** A fresh answer from the leaders of most of eight sampled shards also allows a takeover. If the controller lists all five candidates as silent, the next running node of the ring holds the address.

**Tests.** `AddressManagerTest.NodeThatReachesTheShardsNeedsNoMajorityOfItsNeighbors` and `AddressesWhoseCandidatesHaveNeverRunKeepAHolder` failed with both rules disabled.

**Remains.** An address has no holder if each of its running candidates is ineligible, or if all five fail while the controller is unavailable.
`KnownIssueAddressKeepsAHolderIfItsRunningCandidatesAreIneligible` shows the first case. A sixth node watches only four of the five, so it cannot tell that none holds the address.
The controller knows the held addresses, and could publish the others beside the silent nodes. That was not built.
