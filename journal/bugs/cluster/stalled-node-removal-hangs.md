# `node remove` never returned for a node with a hung metadata disk

- **Found by:** the independent retest of storage, find 2.
- **Symptom:** after the rebuild, the command kept reporting "0 shard replicas, 0 chunk groups and 28 chunks".
- **Cause:** since such a node becomes dead, a dead node can answer. `check_removal` waited for its chunks, which a dead node does not delete.
- **Fix:** the chunks of a dead or stalled node do not count, like those of a silent node or a failed data disk. Its replicas and groups still count.
- **Test:** `HandoverTest.NodeWithAHungMetadataDiskIsRemovedAfterItsRebuild`, which failed before the fix.
- **Limit:** `--accept-data-loss` gives up the groups of such a node only after its server is stopped.
