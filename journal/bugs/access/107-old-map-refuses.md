# A node with an old map answered `EACCES` or `ENOENT`

**Found by** the independent tests of the namespace, find 4, and of histories, find 7.

**Symptom.** A partitioned node refused a new export, and denied a new snapshot.

**Cause.** Both answers came from the local map.

**Fix.** Exports need a [recently confirmed map](055-restarted-node-uses-old-export.md). Each request to a `.snapshot` directory confirms the map itself. A failure is transient.

**Tests.** `ExportChangeTest.SeparatedNodeDoesNotRefuseByItsOldMap` and `NodeWithAnOldMapFindsANewSnapshot` failed before the fix.

**Cost.** A round trip to the node's peers for each request to a `.snapshot` directory; concurrent ones share it.
