# A full cluster reports space that its deletions then use

**Found by** `FullVoterKeepsItsReserveWhileTheClusterHasSpace`, after the [early release of leases](../../design/early-lease-release.md) had shifted its schedule. Seeds 2 to 17 passed.
The test fills the cluster, removes every file, waits until `status` shows 6 MiB, and publishes a file 5 s later. That got `ENOSPC`.

A trace of the four large disks, whose rows took 119 MiB each:

| Seconds after the last removal | Live rows | Available on each disk | In the cluster |
|---|---|---|---|
| 0 | 119 MiB | just over 4 MiB | 8.4 MiB |
| 2 | 119 MiB | just under 4 MiB on three | 0 |
| 4.5 | 63 MiB | the same | 0 |
| 10.5 | 0 | the same, until the next flush | 0 |

So the space that ended the wait had not come from the deletions. A disk counts as full below 4 MiB of available space. After the fill, the disks had risen just above that, and the log
of the reclamation took them below it again. The threshold of low space has a hysteresis, but this one is reached first, and had none.

## Fix

A node whose data directory was full reports no space until it has an eighth of `low_space_bytes` more: 128 MiB, or 1/64 of a small disk. The test is unchanged.

| Other option | Why not |
|---|---|
| Let the test wait for more space | `df` and `status` would still alternate between full and not full. |
| Let writes wait while removed files are not yet reclaimed | A farm always has such files, so a full cluster would never return `ENOSPC`. |

Data disks have no log, and keep the plain threshold. The simulated store frees erased rows only at a flush, up to 30 s later; `RocksDbSpaceReclaimer` looks for them every second.
