# Nodes that `recover` declared lost served a divergent tree if they returned (partly fixed)

**Found by** the independent test of suspected bugs, find 9. Two lost nodes started with their old directories while the survivor was stopped. They missed a saved file,
and a file that they acknowledged disappeared without a message.

**Cause.** Only the survivors know of a recovery, and a restarted majority trusted its membership after any downtime.

**Fix.** That trust is now a lease. Each lane writes the machine's monotonic time to the volatile directory once a second. After a downtime above 20 s, a replica flags its votes
until it has had a leader, also across further restarts. A majority of only such votes elects nobody; it needs the quorum of a power cut. `recover` waits 22 s before it acts,
so a node that it declares lost has had such a downtime. This uses the assumption of the other leases, that clock rates differ by at most 10%. It needs feature version 3.

The recovering node also logs the position after which each shard continues, and every other replica logs where its own log ended.

**Test.** `LostNodeTest.LostNodesServeNothingUntilTheyReachTheSurvivor` failed without the fix. The report's script passes. Three other `LostNodeTest`s bound the cost.
`RecoveryTest` runs the command on real processes, and does not finish without its wait.

**Cost.** `recover` takes 22 s longer. If all available voters of a shard were stopped for more than 20 s, two of three or three of five now wait for another voter,
or for `recover`, as they do after a reboot. One voter that kept running prevents that.

No fix avoids that cost. Two nodes that restart beside a silent third have the same disks, clocks and messages whether it is dead or has been recovered,
because `recover` cannot write to them. They either wait in both cases, or serve a divergent tree in the second.

**Lost nodes that reach the cluster again.** They could [outrank the survivor](lost-voters-outrank-survivor.md) and [replace its map](lost-map-replaces-recovered-map.md).
The simulation showed two more faults, and each test failed without its fix.

| Fault | Fix | `LostNodeTest` |
|---|---|---|
| Running lost nodes kept their tree unless they reached an original survivor. | A controller asks the nodes that do not report for their map, and yields to one of a later epoch. A replica that this map omits asks the listed replicas for the leader. | `RunningLostNodesFindTheRecoveredShardWithoutItsSurvivor` |
| A lost leader told collectors that the chunks of newer files were unreferenced. | It gives no verdict on a chunk of a write epoch that it has not reached. | `RunningLostLeaderDeclaresNoChunkOfTheRecoveredShardUnreferenced` |

**Remains.** Two cases cannot be fixed without breaking another promise. In each, take two runs that differ only in a `recover` on the unreachable survivor.
The other nodes have the same disks, clocks and messages in both, so they act alike, and without the recovery they must serve.

| The lost nodes | They must serve because | Expected failure |
|---|---|---|
| Are running or paused during the command, behind a partition | A majority continues without a failed minority | `KnownIssueLostNodesThatKeepRunningServeNothing` |
| Are four of five voters | Four continue after a power cut | `KnownIssueFourLostVotersOfFiveServeNothing` |

By reading, a second survivor that never hears from the recovered one also counts as a running voter.

| Rejected | Why |
|---|---|
| Flag the votes after every restart | With one node dead, a crash of the other two would stop the cluster. |
| Let clients carry the recovery's epoch | Protects only clients that saw the survivor. |
| Revoke the lost nodes' certificates | The revocation is also only on the survivor. |
| A lease that every voter must renew | A majority would stop whenever one voter fails. |
| Refuse `recover` while a lost node answers the command | The nodes of both cases answer nobody on the survivor's side. |
