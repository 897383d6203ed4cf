# The repair missed a surplus name of a file that was being renamed

**Found by** reading, and shown by an independent tester (a model) in 4 of 4 runs.

**Symptom.** `recover` resumed the reclamation although a file had two names and one link. Removing the former name then deleted the file.

**Cause.** A scan is no snapshot. It can miss the name that is moving, and then counts one entry. The flag was cleared unless two scans had both counted two.

**Fix.** While the repair is pending, a shard counts the changes of the entries of its older inodes, in at most 65,536 rows. Before `fsck` clears the flag, it scans until
each inode has had one scan without a surplus name, a changed count, an intent, or a split that moved its entry. It gives up after eight scans, and the flag then stays.

| Option, not built | Why not |
|---|---|
| Keep the flag if either scan suspected a changing inode | If the surplus name is in the directory that the inode records, a scan that misses the other name suspects nothing. |
| Compare the inodes' rows before and after the scan | Writes change them too, so one growing log would keep the flag for ever. |
| Record the renamed inodes in the leader's memory | Each change of a leader would void a scan that takes hours in a large cluster. |

**Tests.** `FsckRepairTest.ReclamationStaysSuspendedWhileAFileWithASurplusNameIsRenamed` fails without the fix. `ChangesOfNewerFilesDoNotDelayTheEndOfARecovery` bounds its cost.
The tester's script passes.

**Cost.** The repair after a `recover` scans the tree at least once more. An older file that is renamed during every scan keeps the reclamation suspended until its renames pause.
Two tables of feature version 5; before that version, the former rule applies.
