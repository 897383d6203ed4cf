# One hung disk blocked the snapshot transfers to healthy nodes

**Found by** the independent test of the replicated core, find 8. An emptied node still lacked 14 of 40 shards after 428 s.

**Cause.** A transfer to the hung node held one of a lane's two slots, and its shard's only one, for two minutes, and then took them again.

**Fix.** A transfer whose chunk has timed out counts only against further transfers to the same node. After five attempts it also gives way to a follower of its shard
that has a healthy disk and waits for a snapshot.

**Test.** `HostTest.HungRecipientsDoNotDelaySnapshotTransfersToOthers` failed with the fix disabled. The script passes, with a rebuild of 13 s.

**Cost.** A lane can have two more open snapshots for each stalled recipient. A transfer that gave way starts again from its first chunk.
