# Files that no snapshot had could not be removed below the margin

**Found by** the independent test of f4194b65 (`storage/removal_of_new_file_gets_enospc.py`): 21 to 24 of 24 frames that were published from another directory got `ENOSPC`.

**Cause.** The entry's shard admits a removal, and knows only which of its own inodes are newer than a snapshot. That also affected new directories, renames and split directories.

**Fix.** From feature version 5, it asks the inode's shard before it refuses. That costs one round trip, only while the margin is exhausted and a snapshot exists.

| Other option | Why not |
|---|---|
| A field in the reply of `PeekInodeRequest` | That request waits for intents, and the source of a rename has prepared its own by then. |
| Each shard's first later inode in the catalog | The map would grow with shards times snapshots. |

**Test.** `FullClusterSnapshotTest.NewerFilesOfOtherShardsAreRemovedWithoutAMargin`. The script passes.
