# Each NFS connection had its own export tree

**Found by** the independent stress test, find 12.

**Symptom.** 1,000 exports and 4,500 clients took 1,542 MiB, and each new map stalled the node.

**Cause.** Each connection built an `ExportView` for each version of the map.

**Fix.** The connections of a lane that match the same exports share a view, which lasts until the exports change.

**Test.** `ExportViewCache.PeersShareAViewUntilTheExportsChange` fails when the sharing is disabled.
