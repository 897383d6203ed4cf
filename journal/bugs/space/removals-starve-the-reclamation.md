# Removals under a snapshot starved the reclamation, and then got `ENOSPC`

**Found by** `SmallMetadataDiskTest.LocksAndRemovalsUnderASnapshotSucceed`, which failed after unrelated changes of the schedule.

**Symptom.** Of 3,670 removals on disks of 24 MiB, the last 66 were not made. The disks lost 5.5 MiB, although the snapshot needed almost none of that.

**Wrong guess.** The test looked merely too close to the disks' capacity. A histogram of the stored rows then showed about 3,000 orphans that were not reclaimed.

**Cause.** A removal copies the inode's row, with its inline data, to the snapshot's history. The original stays until the reclamation. Ten removals per second bypass the write rate,
which was 4 KiB/s, so the shard's debt grew. The reclaimer waits for the whole debt before each inode, and fell further behind with each one.

**Fix.** A removal that may copy a row waits for the rate like any other change.

**Cost.** Beside a snapshot and a nearly full metadata disk, such removals are slower, and wait behind a large change. That includes a new file whose inode is on another shard than its name.

**Test.** That test failed without the fix, and passes with the values 0 to 3 of `--gtest_random_seed`.
