# The NFS mount options that `export add` prints

**Problem.** With `lookupcache=none` alone, a delayed reply restores an old size [under a lock](../bugs/nfs/nfs-delayed-attributes-under-lock.md) or
[after a direct write](../bugs/nfs/nfs-direct-write-is-overwritten.md), and an append then overwrites data. Four fixes in the server failed.

**Choice.** `vers=4.2,lookupcache=none,acregmin=0,acregmax=0`. Both scripts pass with it. `actimeo=0` would also ask twice for each directory of a path, and `noac` would make every write synchronous.
[Old pages beside a local writer](../bugs/nfs/137-nfs-open-beside-writer.md) and [the size before a truncation](../bugs/nfs/138-nfs-lock-holder-old-size.md) remain.

**Cost.** Round trips of Linux 6.1 per repeated operation on a path of three components, from `/proc/self/mountstats` over ten repetitions. All added requests are GETATTR.

| Operation | `lookupcache=none` | Printed options |
|---|---|---|
| `stat` of a file | 3 | 4 |
| `stat` of an absent name | 3 | 3 |
| Publish 16 KiB with `O_TRUNC` | 11 | 11 |
| Open, `fstat`, read 16 KiB of cached data to the end, close | 5 | 8 |
| The same for 4 MiB in reads of 64 KiB | 5 | 71 |
| The same through a mapping | 5 | 7 |
| Open, append 40 lines, close | 6 | 46 |

Cached reads pay most: one round trip for each call. The servers' throughput with these options was not measured.
`reelfs bench --nfs-options` accepts them, and keeps `lookupcache=none` as its default, so that its figures stay comparable.
