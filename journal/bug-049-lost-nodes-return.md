# Nodes that `recover` declared lost serve a divergent tree if they return (open)

**Found by** the independent test of suspected bugs, find 9. Two lost nodes started with their old directories while the survivor was stopped. They missed a saved file,
and a file that they acknowledged disappeared without a message.

**Cause.** Only the survivors know of a recovery.

**Why it cannot be prevented.** Take two runs. In both, nodes 1 and 2 are killed, node 0 stops later, and nodes 1 and 2 start. Only the second has a `recover` on node 0
in between. Nodes 1 and 2 have the same disks, clocks and messages in both, so they act alike, and in the first they are a majority that must serve.

| Considered | Result |
|---|---|
| Treat a node as rebooted after a time without a leader, and let `recover` wait that long | Two of three nodes would no longer serve after any long outage, without a recovery. |
| Let clients carry the recovery's epoch | Protects only clients that saw the survivor. The script uses a new mount. |
| Revoke the lost nodes' certificates | The revocation is also only on the survivor. |

**What changed.** The recovering node logs the position after which each shard continues. Every other replica that learns of the recovery logs where its own log ended,
and that the entries in between are discarded. It cannot list the acknowledged ones, because a restarted replica does not know its commit index. `status` does not show this.

**Test.** `HostTest.NodesThatReturnAfterAForcedRecoveryReportTheirDiscardedEntries` checks that both nodes reach the report. The script remains the test of the open bug.
