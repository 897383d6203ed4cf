# Mode changes hang a full cluster without snapshots

**Found by** the independent retest of [the limit on table files](compaction-exceeds-reserve.md), which is thus a partial fix.

**Symptom.** Files from appends of 2,048 and 2,000 bytes filled three nodes. Repeated `chmod` of all of them took two disks to 0 bytes. Removals and writes then hung, also after a restart.

| Build | Disks, reserve (MiB) | Passes of `chmod` | Runs that hung |
|---|---|---|---|
| 82d9777 | 300, 32 | 5 | 2 of 3 |
| a35c2d8, 7138a76, 82d9777 | 400, 32 | 2 or 4 | 1 of 4 |
| 82d9777 | 560, 256 (the default reserve) | 5 | 0 of 1 |
| 7138a76, 82d9777 | 400 and 300, 32 | 0 | 0 of 2 |

Removals alone took disks to 0 bytes for a few seconds, as did those after the passes with the default reserve.
In one run of bc4610e, writes did not resume either, and got `ENOSPC` after the restart.

**Cause** (from reading, not traced). Each `chmod` rewrites the inode row with its tail, without a space check. The new rows and a compaction's output
exceed the margin of 35 to 50 MiB, and a node at 0 bytes cannot compact.

**Fix.** No further one was tried.

**Test.** `tests/known_bugs/recovery/mode_changes_exhaust_reserve.py` is the report's script without the restart. At 110e0efe it showed the hang in 2 of 3 runs, and its control passed once.
It is not in `cases.txt`, because a run that hangs takes about 3 minutes, and 24 threads load the cluster.
`FullClusterSnapshotTest.KnownIssueModeChangesWithoutASnapshotRewriteNoTail` shows the rewritten tails, but not the hang.

**Trace.** Three later runs sampled the file sizes every second, and none hung. In the one that was read, table files did not accumulate, but compactions took up to about 30 MiB for a second, of 40 MiB available.
The reserve of 32 MiB had been mostly or wholly released, and a node refills it only when it is no longer low on space. The log's segments held another 80 MiB.

**Fixed** by [the admission point](../../design/space-admission.md). `SmallMetadataDiskTest` replaces the tests above.
