# Independent test of usage and quotas

The aim was a wrong `du`, a false or missing `EDQUOT`, or an emptied save, on real nodes with two mounts.

## Defects

| Defect | Cause | Fix |
|---|---|---|
| A create just after its directory had left a full tree got `EDQUOT`. | A refusal trusted parent pointers for 1 s. | It reads them again. Each refusal now costs a read per level, which concurrent ones share. |
| After `recover`, `du` needed 25 s to match a deep tree, and answers could be too low meanwhile. | The count ended when each shard had read its inodes, but results climb one level per second. | `CountPropagation` flags the results on their way up. A fixed delay would not cover depth or failovers, and a busy cluster never runs out of reports. |
| `RandomSmallMetadataDiskTest` exhausted a disk in seed 4. | Six shards each reclaimed four files of 60 KiB in one step, which copied 1.6 MiB into a snapshot's history at a rate of 46 KiB/s each. | One file per step while a rate applies |
| The same in seed 5 | In the 30 s below the margin, the minimum rate of 4 KiB/s per shard spent the space that a compaction needs. | That time ends when those rates can have used 1/16 of the margin, and the space has fallen by 1/64 of it. Without the second condition, `OnlyALastingLossOfTheMarginRefusesACopy` failed; with 1/16 there, seed 25 did. |

The last two were found with a trace of each flush and limit. Neither involves usage rows: counting had only shifted the schedules. Seed 3, which had failed before a rebase,
passed after it without a fix, and was not traced. Of 20 seeds, 2 failed before these fixes, and 1 of 80 with both. They were not measured separately.

**Open:** that seed, 44, was not traced. In seed 25, every shard was allowed one copy of 60 KiB at about the same time. With its garbage, such a round takes half the margin of a disk of 24 MiB,
and a rate per shard cannot prevent it. Credit that a node's shards share could.

## Attempts that found nothing

| Attempt | Result |
|---|---|
| 5 nodes: 4,500 random creates, appends, truncations, links, removals and moves of files and directories; 10,000 files in one directory, which was then moved; 4 kills, 4 pauses, 8 snapshots, and a kill of all nodes | `du` of 14 directories matched a walk twice, and `fsck` was clean. For files with links in several trees, only bounds were checked. |
| `recover` from two stale survivors of five nodes | The totals matched the recovered tree. With the fix above, so did the first total that `du` printed. |
| 12 programs that save with `O_TRUNC`, some pausing up to 3 s before they write, while refusals began three times, twice beside a killed node | 2,316 saves succeeded and 1,245 got `EDQUOT`. After each, both mounts read the new or the old content, as its result said. |
| The start of refusals | 15 s, and 28 s when the controller's node was killed after 13 s |
| Every kind of create, appends, `copy_file_range`, writes into holes, overwrites, mappings, sparse extensions, hard links across the boundary | As documented |
| Malformed sizes and paths, and control characters in a name | Clear errors, and escaped output |
| `scripts/check-upgrade` from 0.4.0, and the planted bugs | Passed |

Two results were unexpected but as designed. `fallocate` succeeds in a full tree, because it reserves nothing. The rename of a directory returns the `EDQUOT` of a buffered write below it once.

## Not tested

Lost replicas that return during a count, NFS beyond its existing test, large clusters, and the cost on an idle machine.
