# A backup of a snapshot from between `recover` and the repair omitted new files

**Found by** the independent test of the operator's tools. Two backups exited with 0, and lacked 11 of 13 and 7 of 7 frames that were synced after the recovery.

**Cause.** `snapshot diff` finds the path of a changed directory through parent pointers. After a half-applied move, that parent has no entry for it. A snapshot keeps this damage after the repair.

**Fix.** If the comparison has not reached a changed directory, it lists the whole tree, as it already did for a missing link of a file.
Doing so after every recovery was rejected: nothing records the end of a repair, so all later backups would list the whole tree.

**Test.** `FsckRepairTest.DiffOfASnapshotFromBeforeTheRepairFindsFilesBelowAWrongParentPointer` failed without the fix. With it, the report's script found all 7 frames.

**Cost.** One listing of the whole tree for such a snapshot.

**Remains.** An entry without an inode makes the command fail with `ESTALE`. By reading, a change below a surplus name is printed only under the other name.
The backup is correct again with the first snapshot after the repair.
