# Writes to small metadata disks do not finish (open)

**Found by** the search for the planted bug `file.rewrite_replaces_changed_extent`. Its first failing seed also failed without that bug, in the new phase that
fills 24 MiB disks with 60 KiB attributes and then rewrites each row: "writes to small disks are blocked after 600 s".

```sh
reelfs_simulate --seed 11 --verbose --fault slow_disk --workload content --nfs-probability 0 --absence-probability 0
```

**Cause.** Not traced. It may be a hang, or pacing that is too slow for the limit. Other clients still got `ENOSPC` until the end, after up to 16 s each.

**Tests.** This run is the expected failure `KnownIssueWritesToSmallDisksFinish`. The searches for planted bugs omit the phase, as they did before it existed,
because its failure ends a search early. Ordinary seeds keep it. Remove `may_fill_small_disks` with the fix.
