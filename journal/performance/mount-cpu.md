# The CPU time of a mount per call

On machines with 4 cores, 99 mounts of `farm --headline` saturated the CPU at 70% of the studio's rate. All figures here are from -O2 builds on a shared 32-core
machine with Linux 7.3, and `--kernel-cache-mode full`. Alternating runs differed by 30%, so the builds ran simultaneously on one cluster.

`farm --headline --sessions 14 --rate 368 --move-rate 0.5 --delete-after 5 --directory-count 256`:

| | Mount CPU per call, us | Warm `stat` p50, ms | FUSE requests per call |
|---|---|---|---|
| 0.4.0 | 520; 492 | 0.73; 0.61 | |
| Kernel cache, and no groups for cached lookups | 420; 398 | 0.46; 0.38 | about 19 |
| With refills | 329; 308 | 0.24; 0.20 | 12.3, of which 5.4 are fills |
| Also polling for the fill thread's return, instead of a wakeup per fill | 318; 316 | 0.23; 0.21 | Not kept: no gain |

Later, at a load of 80 and with the inspections that the kernel cache needs for renames, it was 368; 343 us, against 527; 503 for 0.4.0 and 585; 545 for ACLs without the kernel cache.
**The floor, half of 0.4.0, is not met.**

## Roofline

The profile is flat: no function but the scheduler's has 2%. A worker's daemon sleeps for 38 ms between calls, so each request runs with cold caches and costs about 25 us,
against 5 us in a loop. So only the number of requests and wakeups counts. A `stat` of a file needs two requests, and a directory's timeouts, which end with the lease, cost two
per 0.9 s. With 68 directories per worker, that is 8 requests per call, or 200 us, before any create.

## Groups

A cached lookup in a directory of mode 0770 read `/proc/<thread>/status`. Groups cannot be cached, because `setgroups` gives no notice. But the kernel has just made the same
check with the true groups. Its result is used if it cannot differ from that of the servers:

- The node has only ever had these permissions. Otherwise a delayed reply may have given the kernel older ones.
- The caller is not root, and `capget` shows no capability that overrides the check. That call costs a tenth of the read.
- Root squashing changes no group that the permissions name.

The daemon cannot see the credentials that overlayfs substitutes. A mounter in a user namespace can so pass by a capability, but only for a directory whose owner it could become.

With eight tasks on one mount and `--busy-poll 0`, CPU per call fell from 16.4; 14.0 to 9.2; 10.2 us, and the task's p50 from 410; 352 to 240; 270 ms.

## Refills

A fill followed only two uses within 250 ms. A worker of `farm` uses each of its directories 1.7 times a second, so the lowest five components of a path were never cached,
and cost a lookup, a getattr and a read of the ACL each.

| Option | Requests per directory and second (computed) |
|---|---|
| No fill | 5.2 |
| Fill after the first use that finds the timeouts ended | 3.4 |
| Long entry timeouts, and a getattr per use | 3.5 |
| Refill when the timeouts end | 2.2 |

A lease in use is renewed when half of it is left, so refills would settle at timeouts of 0.5 s. Each refill therefore renews it first. Other fills get timeouts that end
with the period, because a refill cannot extend a timeout that still runs.

### The fixed cost at low rates

`farm --headline --sessions 8 --move-rate 0.4 --delete-after 5 --directory-count 64 --warm-up 8 --duration 10`. One run each at a load of about 70; the runs of each group of three rows were simultaneous.

| Mount CPU per call, us, and warm `stat` p50, ms | 10 calls/s per mount | 26 calls/s |
|---|---|---|
| `off` | 591, 1.09 | 487, 0.64 |
| `names` | 725, 0.99 | 510, 0.51 |
| `full` | 661, 0.62 | 368, 0.22 |
| `full`, a later build | 634, 0.37 | 334, 0.18 |
| Refill from one lookup per period instead of 0.5, counting those of descendants | 621, 0.48 | 351, 0.19 |
| The same from two | 630, 0.51 | 396, 0.30 |

A line through the two rates gives `full` 4.8 ms per mount and second plus 185 us per call, and `off` 1.7 ms plus 420 us. So `full` saves CPU from about 13 calls/s, and `names` at neither rate.

The guess that rarely used directories do not repay their refills was wrong: the higher thresholds saved nothing and delayed `stat`, so they were not kept.
At 10 calls/s the event loop has 82% of the samples, the fill thread 12% and the supervisor 6%. Reading `/proc` is about 11%, and the fill thread's wakeups of the loop at most 5%.
Running a batch of fills on the loop's core would avoid wakeups of idle cores. That was not tried, because this machine had none.

## Other measurements

| | One run each, at a load of 25 to 55 |
|---|---|
| `posix:stat`, one reading mount, 9 threads | 69,000/s, with two requests per call |
| `posix:list_directory`, likewise | 42,000/s |
| Warm `task` p50, with and without the kernel cache | 114; 434 ms |
| The same with the inspection for Linux before 5.7 (`setarch --uname-2.6`) | 141; 1,278 ms |
| `ls -lR` of 1,501 entries: cold, warm, and in a snapshot | 0.19; 0.05; 8.0 s |

Before Linux 5.7 each inspection is handed to a reused thread. It cannot run on the event loop, because any thread of the caller's process may begin an `execve`, and only a fatal signal ends that wait.

A snapshot has no keys, so each component costs two requests to the servers. A timer of 100 ms would be safe against the reuse of a tag, but would let a descriptor outlive
the snapshot's deletion. One key per snapshot, which its deletion recalls, would cover all of its names and attributes. That needs a feature version, and was not built.

With eight tasks on a mount, a third of the event loop's time is the write of replies, mostly the wakeup of callers, and a sixth the read of requests. No second loop was built.

## The ACL of the root

On this kernel, every walk of a user other than the owner reads the ACL of the mount's root: 2,700 of the 5,800 requests of a warm `task`. The kernel creates the root's inode
before `FUSE_INIT`, and so marks its ACL as never cached. Linux 6.12 has the same code, but presumably resets the mark at the next getattr. No reply changes the mark here.
A hidden root, whose child is bound to the mount point, would avoid it. That needs a second node id for the root, and a detached mount, so it was not built.
