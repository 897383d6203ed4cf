# The 30 s below the margin used the space of the compaction

**Found by** CI: `RandomSmallMetadataDiskTest` failed after unrelated changes. Case 0 failed with 6 of 250 values of `--gtest_random_seed` (97, 111, 123, 140, 207, 233), so its three cases failed together in about 7% of all schedules.

**Cause.** Four failures were traced, with each disk's free space and store size every 100 ms. All had the same course. The disks have 24 MiB, the margin is 1,536 KiB, and a compaction needs 768 KiB.

1. Holes, longer names or removals under a snapshot took a disk below its margin. They continue there for 30 s, because the shortage may be garbage.
2. The rate is meant to use a ninth of the margin in that time. But each shard has at least 4 KiB/s, so the disk lost about 47 KiB/s, and had 490 to 1,010 KiB when the errors began.
3. Locks and removals, which need only temporary space, then took it under 768 KiB. No compaction ran again, and their garbage used the rest.

**Wrong guess.** The plan for this round suspected shard transfers and a missing queue. No traced failure had either.

**Fix.** A node counts what its log has written since the disk last had its margin. When that is an eighth of the margin, and the space has fallen as far, changes that need lasting space wait.
They continue if a compaction frees space, and get `ENOSPC` after the 30 s as before. A disk that another program takes to half its margin at once is exempt: its compaction has no space anyway, and renames would only wait.

| Option | Why not |
|---|---|
| End the 30 s early | A rename would get `ENOSPC` in a short shortage. |
| Wait at a fixed level | Tried [earlier](../../design/space-admission.md#options): renames waited beside disks that another program had filled. |
| A lower minimum rate | Removals and `chmod` would slow down too. |

**Result.** 1 of 300 values fails, against 6 of 250. That one, 233, failed before too, and had [another cause](new-leaders-repeat-large-copies.md).
Twelve random seeds with snapshots (33 to 396) then passed the phase that fills small disks, so the seeds no longer omit that combination.

**Cost.** Those changes can wait for up to 30 s in a full cluster, where they had run at 4 KiB/s. One field of feature version 5.

**Tests.** `WriteLimiterTest.GrowthIsSuspendedOnceWritesHaveUsedAnEighthOfTheMargin`, and the unchanged random test.
