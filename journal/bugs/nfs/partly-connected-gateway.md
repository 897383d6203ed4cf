# A partly connected node blocks NFS reads

- **Found by:** the independent test of the core, at bc4610e. 1634120 has the bug too.
- **Symptom:** one of seven nodes lost its links to three others, and kept its floating address and a `/health` of 200. Of 12 reads through it, 9 waited for the 40 s of the fault, and 5 with Linux's client.
  No answer was wrong. With all six links cut, the address moved and every read finished.
- **Cause:** `HolderReader` relays only repair reads, so the node cannot read a 4+2 stripe with three unreachable holders. `NfsSupervisor` checks only the shards' leaders, which the node reaches through relays.
- **Fix:** a client's read now takes the same path as a repair read: through a third node while the direct channel is unhealthy. Such holders are asked last, so only a read that would otherwise wait uses a relay.
  That alone failed the test, because an unused channel counts as healthy. A read that is still incomplete therefore asks the holders again whose channels it has just seen fail.
  Releasing the address after failed reads was rejected, because it would release all addresses when three nodes are down.
- **Cost:** a read that needs a dead node fails one relayed call later. A native client now stays at a partly connected gateway while it only reads, and the relayed data crosses the network twice.
- **Test:** `PartlyConnectedGatewayTest.ReadsAStripeOfUnreachableHolders` was an expected failure.
- **Remains:** writes are not relayed (`KnownIssueNodeThatReachesOneHolderWritesOrStopsServing`).
