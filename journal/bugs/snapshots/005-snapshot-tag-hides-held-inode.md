# An open snapshot file got open unlinked files reclaimed

**Found by** the independent test of the namespace, find 1.

**Symptom.** From the 64th snapshot on, a mount that had a file below `.snapshot` open lost 9 of its 10 open unlinked and `O_TMPFILE` files.

**Cause.** The home shard sorted a session's held inodes by number, and searched them by shard. A tag of 64 or more has bits above the shard's, so the
list was not in shard order, and the binary search missed live inodes.

**Fix.** The home shard drops snapshot inodes from each report; nothing reclaims them. This covers mounts of earlier releases. It has no cost.

**Test.** `SessionLifecycleTest.HeldSnapshotFileDoesNotHideAHeldOrphan` failed before the fix. The report's script passes.
