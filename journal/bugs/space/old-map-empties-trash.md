# A leader with an old map deleted files by the previous retention

**Found by** reading. The simulation then reproduced it.

**Symptom.** A node was cut off while the trash was turned on. It returned while the controller had no majority, and became a shard's leader.
It emptied that shard's trash at once, and its removals bypassed the trash. `undelete` restored nothing.

**Cause.** The retention is in the cluster map. Nothing confirmed the map before a deletion, and `trash set` did not wait for silent nodes.

**Fix.** The retention now follows the rule of the exports. An expiry by age, and a removal that bypasses the trash because it is off, need a valid `MapLease`.
`trash set` succeeds only after a majority of every shard has the map, and the leases of the other nodes have ended. An expiry for lack of space does not depend on the retention, and needs no lease.

| Option, not built | Why not |
|---|---|
| Confirm the map only before an expiry | The second test still loses its file. |
| Confirm it once per term | A leader that keeps its term, but reaches neither the controller nor the command, stays outdated. |
| Put a file into the trash while the lease is invalid | Space would return later in clusters that have no trash, and an old map can precede feature version 5. |

**Tests.** Both tests of `MissedRetentionTest` restored no file before the fix. They raise the report interval to 30 s. With the default of 1 s, a node asks a peer for the map after about 2 s.
Their first version passed without the fix, because the node had not yet made the confirmation that follows its start.

**Cost.** A node that removes or replaces files polls the nodes of its shards once a second, as a node with clients of an export already did. The first removal after 2 s without a poll waits for that round trip,
and for up to 1 s if a node has just become silent. `trash set` takes 2.2 s longer while a node is down.
