# `recover` restored a removed export

**Found by** reading, and shown by an independent tester (a model) in 3 of 3 runs.

**Symptom.** A node that was not lost was stopped during `recover`. Only it had the map without the export. The command failed after it had recovered the controller, and the export was listed again.

**Cause.** The recovered controller adopts the newest map of the nodes that report. The check for other absent nodes came after the recovery.

**Fix.** The command refuses to recover the controller while a node neither answers nor is named as lost, as it does before a shard restarts empty.

**Test.** `RecoveryPlanTest.ControllerIsNotRecoveredWhileAnUnnamedNodeIsAbsent`.

**Cost.** Every absent node must be started or named.

## A node that answers the command, but cannot reach the controller

Its newer map was still discarded, because the recovered controller waits only a few seconds for reports. In the simulation, that undid a revocation.

**Fix.** The plan records the newest map of the nodes that answer and are not lost. The command waits until the survivor's own node has fetched that map from its peers, and fails after 3 minutes.
A request that delivers the map through the command was not built: the nodes of an unfinished upgrade would not know it.

**Test.** `RecoveryPlanTest.ControllerIsNotRecoveredUntilItsSurvivorHasTheNewestMap` fails without the fix.

**Cost.** A node fetches maps only from its seeds and from the nodes that share a shard with it. If none of them can get the newest map, the survivor must be restarted with another seed. The error says so.

**Remains** (found by an independent tester, a model). A survivor whose only living peer is a seed finds it slowly. With 16 shards per node, 2 of 5 runs of the command failed again; with 8, two runs took 33 and 132 s.
`NodeAgent::fetch_map_from_peer` draws from a list that has each peer once per shared shard, but each seed only once. Removing the duplicates was not tried. A repetition of the command continues the wait.
