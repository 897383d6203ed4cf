# Two nodes without a link between them held one floating address

**Found by** reading. An independent tester (a model) of the NFS front end reproduced it.

**Symptom.** The link between a holder and its first substitute failed for 100 s. Both had the address in 49 of 50 samples, and a client reconnected 18 times.

**Cause.** A node took the failure of its own channel for that of the neighbor. Both kept their quorum through other nodes.

**Fix.** From feature version 5, a node polls a neighbor that does not answer through its other neighbors in turn. A relay calls the neighbor afresh, and passes the end of that call on at once.

| Option | Why not |
|---|---|
| Ask a third node before each takeover | Every failover would wait for that node's silence timeout too. |
| The controller's list of silent nodes | It takes seconds, and is absent when the failed node led the controller. |

**Test.** `AddressManagerTest.NodesWithoutALinkBetweenThemHoldNoAddressTwice` fails without the fix. The script now has two holders in 0 of 50 samples, and 4 reconnections.

**Cost.** Ten requests per second from each neighbor of a failed node. The substitute still holds the address until the first relayed answer, so the clients reconnect when the link fails. One call took 2 s then.
