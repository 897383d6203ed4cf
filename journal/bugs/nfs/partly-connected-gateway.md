# A partly connected node blocks NFS reads (open)

- **Found by:** the independent test of the core, at bc4610e. 1634120 has the bug too.
- **Symptom:** one of seven nodes lost its links to three others, and kept its floating address and a `/health` of 200. Of 12 reads through it, 9 waited for the 40 s of the fault, and 5 with Linux's client.
  No answer was wrong. With all six links cut, the address moved and every read finished.
- **Cause:** `HolderReader` relays only repair reads, so the node cannot read a 4+2 stripe with three unreachable holders. `NfsSupervisor` checks only the shards' leaders, which the node reaches through relays.
- **Why it is open:** no fix was tried. Relays would also be tried for the holders on a dead node, and delay the error after which a native client changes its gateway.
  Releasing the address after failed reads would release all addresses when three nodes are down.
- **Test:** `PartlyConnectedGatewayTest.KnownIssueReadsAStripeOfUnreachableHolders`.
