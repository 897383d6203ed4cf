# Listings and renames through a mount

After [names were cached in the kernel](../design/kernel-name-cache.md), listings, removals, creates and renames were slower than in 0.2.0 on saturated mounts.
[Benchmarks](release-figures.md#against-020) has the rates. None of the designs below was adopted. All runs here had a load average of 24 to 67 on 32 cores.

## Requests

Per entry, from `strace` of the daemon's event loop, for a directory in the mount's root. `du` and `rm -r` use descriptors, and the others full paths.

| | FUSE requests: 0.2.0 | Now | Which | Reads of `/proc`: `syscall`, `stack` | Server requests: 0.2.0 | Now |
|---|---|---|---|---|---|---|
| `stat` in a listing | 3 | 3; 2 from the third pass | Getattr of the root and of the directory, lookup | 2, and 1 if the directory's times are not leased | 0 | 0 |
| `du` | 2 | 2; 1 from the third pass | Getattr, lookup | 1, 0 | 0 | 0 |
| `rm -r` | 2 | 4 | Getattr, lookup, getattr, unlink | 3, 0 | 2 | 2 |
| Rename | 5, of which 3 under the rename mutex | 9, of which 5 | 4 getattrs; then 2 lookups, 2 getattrs, rename | 8, 1 | 3 | 2 |
| `O_EXCL` create, until `open` returns | 3 | 6 | 3 getattrs, lookup, create, getattr | 4, 1 | 2 | 1 |

The added requests are [the kernel's permission checks](../design/kernel-permissions.md). A path 9 deep pays for them with its cached names; these paths have none to save.

Microseconds of the event loop's CPU per entry, with one caller and `--busy-poll 0`. The two builds ran simultaneously.

| | 0.2.0 | Now | Share of replies and `epoll_wait` now | Share of `/proc` |
|---|---|---|---|---|
| `stat` in a first listing | 35; 83; 48 | 43; 99; 90 | 66% | 5% |
| `du` | 19; 59; 40 | 31; 81; 32 | 73% | 2% |
| `rm -r` | 173; 209; 171 | 249; 355; 302 | 33% | 4% |
| Rename | 452; 489; 372 | 517; 695; 593 | 36% | 8% |
| Create | 343; 426; 322 | 554; 615; 534 | 44% | 6% |

## Listings

**Roofline.** A linearizable call needs one request, and `fstatat` of a cached name has that. With a full path it needs two while the directory is open,
because a call can start at either directory. `stat` has one request and runs 230,000/s on 8 mounts, so two allow about 115,000/s, and the 2.85 of
`list_directory` 81,000/s. The floor of 5 x CephFS is about 125,000/s, so **it needs fewer than two requests, or a second thread per mount.**

`posix:list_directory --seconds 3 --threads 9` with one reading mount, alternating:

| Design | Entries/s | Ratio of medians | Verdict |
|---|---|---|---|
| Current | 11,459; 13,237; 11,575 | | |
| 0.2.0 | 18,776; 17,459; 23,347 | 1.62 | |
| 1. Cache a file's name at its first lookup, if its directory is open | 10,637; 11,163; 11,199 | 0.96 | No gain, although it should save most lookups. A `du` would also leave every name to be expired at a failover. |
| 2. Read no stack, and answer with old times | 14,719; 14,229; 16,790 | 1.27 | Wrong times for a `stat` of the directory. |
| Both | 12,243; 13,860; 16,690 | 1.20 | |
| 3. Both, and cache open directories, so one request per call | 18,806; 22,207; 20,638 | 1.78 | Not linearizable: `fstat` of the descriptor sends no request. |

Only the third would reach the floor. The second has a correct form, which was not built: a listing could mark the partitions of a split directory idle, so that
its times can be leased at once instead of after 10 to 20 s. That helps only during those seconds, and costs two transactions per partition if creates resume.

## Renames

**Roofline.** The kernel allows a mount one rename between directories at a time. 2 x GlusterFS is about 490/s per mount, or 2.0 ms each. The durable rename across
shards alone [took 1.6 to 1.8 ms](mount-speed.md#busy-polling) in 0.2.0, and the source's lookup 0.4 to 0.6 ms. The reads of `/proc` take about 0.05 ms, half of them outside the mutex.

`posix:rename_cross_directory --seconds 4 --threads 8` on two mounts. The designs ran simultaneously, each on its own cluster, because alternating runs differed by a factor of two.

| Design | Renames/s | Median of the ratios | Verdict |
|---|---|---|---|
| Current | 433; 288; 444; 383; 497 | | |
| 0.2.0 | 476; 295; 393; 378; 470 | 0.99 | |
| Ask the cluster for the destination, and read no stack | 417; 285; 388; 394; 435 | 0.96 | |
| Assume the source from the thread's last rename, as after a create | 492; 337; 481; 403; 515 | 1.08 | It helps only a thread that renames one file repeatedly, as this benchmark does. |
| Cache both parents, so no getattr in the walks | 474; 297; 501; 371; 525 | 1.06 | Wrong times for a `stat` of a parent. |

The floor needed a ratio of 1.25 in one comparison with GlusterFS, and 1.0 to 1.14 in the quiet round of another.
