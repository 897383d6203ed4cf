# Writes to small metadata disks do not finish (open)

**Found by** the search for the planted bug `file.rewrite_replaces_changed_extent`. Its first failing seed also failed without that bug, in the new phase that
fills 24 MiB disks with 60 KiB attributes and then rewrites each row: "writes to small disks are blocked after 600 s".

```sh
reelfs_simulate --seed 11 --verbose --fault slow_disk --workload content --nfs-probability 0 --absence-probability 0
```

**Cause.** Pacing, not a hang. A trace showed that the fill ended after 57 s, with about 600 rows. Two disks then had 1.9 to 2.3 MiB against a margin of 2.0 MiB, so `WriteLimiter`
allowed each shard 4 to 9 KB/s. Removing one attribute logs the whole row of 60 KiB, which takes up to 15 s. The rewrites advanced steadily at 0.36 per second, and would have needed about 28 minutes.
The rate below the margin is 1/256 of the usable space per second, even for rewrites whose space compaction returns. A row for each attribute, and a higher rate for rewrites, were not tried.

With other schedules the run [exhausted a disk](full-voter-exhausts-its-disk.md), which is fixed, or passed. It blocks only if a small disk is at its margin when the cluster becomes full.
A higher rate for rewrites would have to spend half of that disk's 1.7 MiB within one flush, and the compaction needs the other half, so the fix is a row for each large attribute.

**Tests.** That seed no longer fails. `KnownIssueWritesToSmallDisksFinish` then ran seed 3289, so any change of the message order could make it fail. It is now a scripted case of `MinimumWriteRateTest`, which shrinks a disk below its margin, as are the two other expected failures that were seeds. The searches for planted bugs omit the phase, as they did before it existed,
because its failure ends a search early. Ordinary seeds keep it. Remove `may_fill_small_disks` with the fix.
