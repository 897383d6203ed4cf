# The cluster map of a lost node replaced the recovered one

**Found by** reading the controller for [bug 49](049-lost-nodes-return.md), and then shown in the simulation.

**Symptom.** A snapshot that was created after `recover` disappeared when a lost node returned with its old directory.

**Cause.** The controller adopted any map with a higher version, and the lost nodes can have more versions than the survivor.

**Fix.** A recovered controller adopts the newest map of the nodes that report, and then raises the version to its recovery epoch times 10^9. `recover` waits for that before it recovers a metadata shard.

**Test.** `LostNodeTest.MapOfAReturningNodeDoesNotReplaceTheRecoveredMap` failed without the fix.

**Cost.** `recover` takes up to 5 s longer. A newer map that only a stopped node has is discarded, even if that node was not declared lost.
