# Test of chunk labels and the new `recover`

An independent test of [that change](../design/chunk-labels.md) on real processes.

Node 0 was killed, files were changed, and the cluster ran for 65 s. All other nodes were then killed, and `recover` continued from node 0.
They returned with empty data directories, so they rebuilt the indexes of their data disks. Every 512 bytes were compared with a model of the file's versions,
through a new mount and one that had stayed up. The 20 files covered encoding, moves from flash, 600 overwrites, holes, 400 small appends and truncations.

## Found

| Finding | Evidence | Outcome |
|---|---|---|
| A snapshot from between `recover` and the return of the disks was unreadable for ever. The barrier refused it only during the first scan, and history rows are never rebound. Any schedule would take one. | 8 of 8 unchanged files gave `EIO` in the snapshot, and were whole in the live tree | The barrier also refuses while a block awaits a disk. The cost: no snapshot until the absent disks return or are removed. Rebinding the history was not tried. |
| `fsck` reported `mixed_content` for removed files, so deleting the damaged files did not make it clean | 4 and 10 findings in an empty tree | It omits files without a link |
| A discarded truncation leaves the old size, with `EIO` in the truncated part | 5 nodes, 1 MiB to 384 KiB: 12 of 16 files in one run, and none in another. None in one run of 0.4.0, which kept such chunks for an absent voter. | Open, with an expected failure. It is the cost of freeing truncated space while a node is down. `fsck` names the files. |

## Held

No live file had a byte that it never had. No unchanged byte on a surviving shard was lost.

| Case | Runs |
|---|---|
| 7 nodes, two shards without a survivor. One run had snapshots, and one a `recover` that was killed after 28 s and repeated. Removed files were reclaimed afterwards. | 3 |
| 3 nodes that also lost their data disks: with snapshots and a killed `recover`, and at feature version 3 with one node of 0.4.0. All 20 files were exact. | 2 |
| The root's shard restarted empty, with 1 and 5 voters. The old mount continued, and `fsck` was clean without the old snapshot. | 2 |
| `fsck --repair` of a last copy that was corrupt in a truncated, overwritten or punched range. A fourth file, corrupt in a used range, stayed `unreadable_chunk`. | 1 |

Not tested: labels after a chunk repair, a second recovery, a replaced survivor, and erasure coding at feature version 3.
