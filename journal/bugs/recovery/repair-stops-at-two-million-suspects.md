# The repair made no progress above 2,000,000 inconsistent rows

**Found by** an independent test of the operator's tools. K183 had the limit, but not its effect.

**Symptom.** A hot directory got 3,000,000 files while the survivor of its home shard was down. `recover`, its repetition and `fsck --repair` then made no repair.
The files stayed unreachable, and no removed file of the cluster freed its space.

**Cause.** A scan that omitted suspects was an `unchecked` finding, which forbids every repair. Entries of inodes above all known ones had a second limit, of 10,000 in each of eight rounds.

**Fix.** A partial plan is applied, and its round does not count. It equals a complete plan that was interrupted, provided that three things are complete:

- The suspects of partitions and loops, whose repair precedes that of links. The limit no longer applies to them.
- The inodes without a name, for which the partitions' repair restores names. Otherwise they would go to `/lost+found`.
- The suspects that a second scan is to confirm.

After a confirmed dangling entry, a scan rechecks up to 1,000,000 entries of new inodes. The full limit would let a busy cluster's creates truncate every scan.

**Test.** `RepairsMoreRowsThanOneScanKeeps` and `RemovesMoreEntriesOfNewInodesThanOneScanRechecks` fail without the further rounds.

With the tester's 3,000,000 files, `recover` made 2,025,664 repairs in 25 minutes on a busy machine, and had begun its next round when the script's timeout ended it. It was not run to its end.
A shard makes one repair at a time, so the command stays slow.
