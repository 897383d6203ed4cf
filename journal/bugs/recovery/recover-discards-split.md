# `recover` lost the names of old files whose directory had split

**Found by** an independent tester (a model) of the operator's tools, in 3 of 3 runs.

**Symptom.** A directory with 8,000 old frames split while one node was down. After a `recover` from that node, over 2,000 of them were in `/lost+found` with names like `5-141`.

**Cause.** A split erases the moved entries once a majority of each receiver has them. A recovery that discards the adoption thus loses data that is older than its survivor.

**Fix.** The source keeps the moved entries, in one row per receiver, until the directory is removed. When the repair gives a partition a range that it lacks, the same
transaction stores those entries. Only inodes that lack a name get one, so a file that was moved or removed since does not reappear.

| Option, not built | Why not |
|---|---|
| Split only to shards whose voters are all current | A voter can fail after the check, and one failed node would stop the splits of hot directories. |
| Erase the copy once every voter of the receiver has the adoption | It needs a protocol and a background task, and does not cover a survivor that was replaced earlier. |
| Give the former name to the repair of each inode | A repair that is interrupted after it has created the partition no longer knows that the split was lost. |

**Tests.** `FsckRepairTest.RestoresTheNamesOfADiscardedSplitExceptThoseOfMovedAndRemovedFiles` and `RestoresTheNamesOfARangeThatAPartitionRegains` fail without the fix. The tester's script passes.

**Cost.** Each split logs and keeps the moved entries once more: by calculation about 400 KB for 8,192 names of 20 bytes. One table and one field of feature version 5.

**Remains.** Splits from before feature version 5 have no copy (`KnownIssueOldNamesSurviveDuringAnUpgrade`). [No change can close that](recover-from-hung-replica.md#a-second-attempt-for-the-upgrade-from-040) while a node of the older release can lead.
