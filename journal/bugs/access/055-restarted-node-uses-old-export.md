# A restarted node served a deleted export

**Found by** the independent test of known issues, find 14.

**Symptom.** An NFS client removed a file through it in 8 of 16 restarts.

**Cause.** A node served with its stored map, and the command gave up on nodes that did not answer.

**Fix.** A node confirms its map with the majority of any one shard before its first request, and applies exports only for 2 s after a confirmation.
The command fails unless a majority of every shard has the change, and outlasts the 2 s if any node lacks it. This assumes clock rates within 10%.

**Tests.** `NfsExportChange.RestartedNodeDoesNotServeAnExportThatWasRemovedMeanwhile` and `ExportChangeTest.CommandFailsIfAShardMajorityMayKeepTheOldMap`
failed before the fix. `ExportWithoutControllerTest` shows that the controller is not needed.

**Cost.** A node that serves exports asks its peers once a second. An idle one delays its first request by a round trip, or up to 1 s if a peer has just failed.

**Remains.** Two nodes that have both missed their replacement in a shard, and reach no other peer, confirm each other's old map.
`revoke-credentials` still does not wait for the nodes.
