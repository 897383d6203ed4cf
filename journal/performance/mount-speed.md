# Speed through the mount

## Where the time goes

A trace of the daemon shows what a small publish costs. The kernel holds the directory's lock over a lookup and the
create, and again over two lookups and the rename: three round trips and two commits, one thread per mount at a time.
Eight mounts therefore have eight operations in flight in a shared directory, whatever the thread count, and the rate
is eight over that latency. Renames between directories are serialized per mount too. The lookups are redundant, because
the server evaluates by name, but a FUSE lookup does not say which call it belongs to.

A cached `stat` is one FUSE request per path component and a getattr. Each component in an unleased directory adds a
round trip.

## Side by side at 75fbd58

[Benchmarks](release-figures.md#against-other-file-systems) has the current figures. These are three rounds on a quiet 32-core
machine, with the peers before reelfs in each, in operations per second:

| | reelfs | CephFS | GlusterFS | MooseFS | Target | Verdict on the medians |
|---|---|---|---|---|---|---|
| `create_shared` | 5,302; 4,635; 5,274 | 652; 660; 597 | 1,627; 1,543; 1,324 | 8,956; 11,129; 10,580 | Floor: the better of CephFS and GlusterFS. Goal: 2 x that | Goal met: 3.4 x |
| `create_private` | 26,001; 18,732; 25,914 | 2,904; 3,717; 3,035 | 2,819; 2,544; 2,414 | Not run | The same | Goal met: 8.5 x |
| `rename_cross_directory` | 3,258; 2,927; 3,463 | 1,096; 904; 878 | 1,774; 1,815; 1,676 | Not run | The same | **Floor only**: 1.8 x |
| `publish_frame:4` | 1,998; 2,062; 2,151 | 268; 248; 265 | 641; 644; 554 | 1,746; 1,624; 1,389 | The same, and 2 x MooseFS | Goal met: 3.2 x. **Missed** for MooseFS: 1.3 x |
| `stat` | 112,116; 107,055; 111,913 | 19,727; 27,213; 24,685 | 84,891; 80,683; 90,720 | Not run | Floor: 2 x CephFS. Goal: 10 x | **Floor only**: 4.5 x |
| `list_directory` | 100,324; 100,367; 103,792 | 23,247; 23,019; 20,866 | 64,340; 120,742; 91,658 | Not run | The same | **Floor only**: 4.4 x |
| `publish_frame:8192` | 60; 47; 43 | 65; 62; 54 | 85; 96; 86 | 35; 38; 38 | Floor: the best peer | **Missed**: 0.55 x |
| `read_frame` | 465; 411; 490 | Not run | 345; 362; 416 | 436; 508; 603 | The same | **Missed**: 0.9 x |

Medians, against those of e1fc8b0 below, which did not alternate with them:

| | e1fc8b0 | 75fbd58 | Verdict |
|---|---|---|---|
| `create_shared`/s | 4,221 | 5,274 | Goal met: 3.4 times GlusterFS |
| `create_private`/s | 20,461 | 25,914 | Goal met: 8.5 times CephFS |
| `rename_cross_directory`/s | 2,242 | 3,258 | **Goal missed**: 1.8 times GlusterFS |
| `publish_frame:4`/s | 1,724 | 2,062 | Goal met for GlusterFS, 3.2 times. **Missed** for MooseFS, 1.3 times |
| `stat`/s | 23,104 | 111,913 | **Goal missed**: 4.5 times CephFS |
| `list_directory`/s | 88,497 | 100,367 | **Goal missed**: 4.4 times CephFS |
| `publish_frame:8192`/s | 86 | **47, worse** | **Floor missed**: 0.55 times GlusterFS |
| `read_frame`/s | 315 | 465 | **Floor missed**: 0.9 times MooseFS |
| `tar x`, ms | 9,662 | 6,342 | Level with CephFS |
| `cp -a`, ms | 11,064 | 8,737 | 0.84 of the time of CephFS |
| `rm -r`, ms | 2,377 | 1,552 | 0.40 of the time of CephFS |

The peers' figures moved too. CephFS took 6,897 ms for `tar x`, against 4,843 in its single earlier run, and made 904
renames/s, against 18.

In between, the mount gained [path leases, cached listings and whole small directories](../design/leases.md), whose own gains are
[below](#the-gain-of-each-part-of-the-clients-cache), and adaptive polling by default. The runs without polling had only these three workloads:

| Operations/s | `--busy-poll 0` | Default | Ratio of medians |
|---|---|---|---|
| `create_shared` | 2,831, 4,297, 4,597 | 5,302, 4,635, 5,274 | 1.23 |
| `rename_cross_directory` | 2,486, 2,770, 3,029 | 3,258, 2,927, 3,463 | 1.18, but the ranges overlap |
| `stat` | 110,960, 111,743, 108,068 | 112,116, 107,055, 111,913 | 1.01 |

The causes of the misses:

- **`stat` and listings.** With kernel timeouts of zero, a cached `stat` is three FUSE round trips. In a profile, 60% of the
  daemon's time was the kernel waking the caller. Removing all the rest would make the daemon 1.7 times as fast, and the goal
  needs 2.2. [Kernel timeouts](#kernel-timeouts-zero-against-within-the-lease) pass the `stat` goal, but are not strictly
  coherent.
- **Renames and small publishes** have one operation in flight per mount, as described above.
- **Frames of 8 MiB are slower than in release 0.1.0**, because of the [shallower write queue](file-data-speed.md), which
  protects the publish p99.

## Side by side at e1fc8b0

Commit e1fc8b0, a quiet 32-core machine, three nodes, 8 mounts, 64 threads, 3 s per workload. reelfs ran three times,
alternating with **one run of each peer**. It had `--busy-poll 200`, then the default. Every result was verified, with no
errors. Operations per second:

| | reelfs | CephFS | GlusterFS | MooseFS |
|---|---|---|---|---|
| `create_shared` | 4,221, 3,937, 4,265 | 692 | 1,555 | 11,614 |
| `create_private` | 20,461, 15,627, 25,544 | 3,914 | 2,562 | 25,906 |
| `publish_frame:4` | 1,724, 1,515, 1,835 | 267 | 568 | 1,244 |
| `rename_cross_directory` | 2,242, 2,178, 2,262 | 18 | 1,754 | 8,144 |
| `stat` | 21,647, 34,652, 23,104 | 26,148 | 67,288 | 59,680 |
| `list_directory` | 91,266, 76,999, 88,497 | 23,183 | 185,803 | 291,875 |
| `publish_frame:8192` | 101, 76, 86 | 81 | 97 | 40 |
| `read_frame` | 64, 315, 386 | not run | 346 | 547 |

CephFS had three active metadata servers, which is its worse setting for renames and shared creates. No peer syncs a
create before it replies, and MooseFS keeps one copy of its metadata. The `read_frame` figure of 64 is unexplained.

Met: twice the better replicated peer on creates and small publishes. Missed: renames (1.3 times GlusterFS), publishes
against MooseFS (1.4 times), `stat`, listing (3.8 times CephFS), and large frames against the best peer.

**`stat` is bound by the lease penalty there.** Each workload makes directories in the root, so the root is recalled
every few seconds, its penalty grows, and every path walk pays a round trip. As the second workload of a cluster, `stat`
ran at 97,178, 85,296 and 96,102 (without polling). On the development machine it used 58 to 68 us of server CPU when it
ran alone, and 295 to 659 us as the fourth workload. A lease that covers only a directory's subdirectories and
permissions, and so survives creates, would remove this. That became the path lease.

One stream, one run, when `dd oflag=direct` wrote 1.6 GB/s:

| | Rate |
|---|---|
| Frames of 256 MiB, published, including their generation | 410 MiB/s, about 80% of a third of the disk |
| Frames of 2 MiB, published | 110 MiB/s |
| Frames of 8 MiB, read | 490 MiB/s |

64 streams wrote 600 to 810 MiB/s, which is above a third of what `dd` reached. `hot-read --no-cache` ran at 204,416/s.
The other two runs hit their time limit before these measurements. The effect of file data on the metadata p99 was not
measured, and `writer_count` and `batch_bytes` were not tuned.

`scripts/time-commands`, milliseconds for a tree of 1,501 entries and 54 MB:

| | reelfs, polling | Without polling | CephFS | MooseFS |
|---|---|---|---|---|
| `tar x` | 9,662, 10,058, 8,415 | 9,417 | 4,843 | 5,156 |
| `ls -lR` | 690, 703, 622 | 547 | 1,898 | 402 |
| `ls -lR` again | 398, 389, 368 | 866 | 1,741 | 347 |
| `find` | 235, 246, 231 | 253 | 276 | 65 |
| `du` | 408, 365, 341 | 428 | 489 | 117 |
| Python import | 491, 518, 498 | 731 | 759 | 375 |
| Python import again | 276, 339, 327 | 561 | 568 | 294 |
| `cp -a` | 11,168, 11,064, 9,498 | 11,351 | 8,136 | 7,130 |
| `rm -r` | 2,377, 2,729, 2,364 | 2,478 | 3,524 | 587 |

`tar x` and `cp -a` are slower than on CephFS. A file's create, data, times, owner and mode are each a commit that is
durable before the call returns.

## Kernel timeouts: zero against within the lease

`--kernel-cache` gives the kernel 50 ms for leased names and attributes, and delays the acknowledgment of a recall by
100 ms, so nothing has to be invalidated. A name is cached only if everyone may search its directory, because the kernel
checks no permission on a cached name. `stat` on a new cluster ran at 1,567,473, 1,219,448 and 1,177,073.

It is off by default. A timeout starts when the calling thread processes the reply. That holds for attributes too, and a
paused daemon cannot invalidate them, so a thread that stalls for over 50 ms can leave a stale answer.
`FUSE_NOTIFY_INC_EPOCH` also needs a running daemon; it was not built.

## Busy polling

On the quiet machine, 200 us of polling gave `create_shared` 1 to 5% (4,021, 3,909 and 4,079 without it), and shortened
the imports and the repeated `ls` above by a third to a half. At a load of 60 it was slower in all five workloads of one
comparison, by 13 to 28%, and by 60% for the `stat` in an unleased root. Render workers are saturated, so it was turned off,
and later replaced by adaptive polling.

**The limit of a mount is 2 ms.** Timed in the daemon, with 8 mounts in one directory, a lookup took 440 to 610 us, a create or a
rename within a shard 950 to 1,150 us, and a rename across shards 1,600 to 1,840 us. A mount that polled for at most 500 us
therefore slept through nearly every call. On a quiet machine at 36ffa06, in alternating runs of 2 s:

| Limit of the lanes, the mounts and the log's thread, us | `create_shared`/s | `rename_cross_directory`/s | `publish_frame:4`/s |
|---|---|---|---|
| 0, 0, 0 | 4,344, 4,480, 4,079 | 2,086, 2,015, 2,014 | 1,764, 1,781, 1,668 |
| 500, 500, 0 (before) | 4,510, 5,037, 5,094 | 3,079, 3,529, 3,535 | 1,984, 2,287, 2,040 |
| **500, 2,000, 0** | 5,424, 5,750, 5,517 | 3,669, 3,709, 3,693 | 2,344, 3,241, 2,782 |
| 2,000, 500, 0 | 4,648, 5,229, 4,845 | 3,414, 3,796, 3,777 | 2,047, 2,232, 2,766 |
| 500, 500, 1,000 | 5,017, 5,046, 4,677 | 3,578, 3,701, 3,375 | 2,841, 2,812, 2,027 |
| 2,000, 2,000, 0 | 5,820, 6,233, 5,623 | 3,595, 3,752, 3,751 | 2,273, 3,151, 2,897 |
| 2,000, 2,000, 1,000 | 5,553, 6,100, 5,652 | 3,742, 3,824, 3,748 | 2,932, 3,256, 3,062 |

A mount polls while its caller is blocked, so it mostly uses the core that the caller has given up. Longer polling in the
servers adds 2 to 5% for a core per lane, and was not adopted.

## The roofline of `stat`

A libfuse daemon that answers every lookup and getattr with constants, with timeouts of zero, shows what the kernel allows. It ran
with the benchmark's 8 mounts, 64 threads and depth, in turn with reelfs at 36ffa06. The virtual CPUs waited 22, 32 and 64 s
for the host in these rounds of 49 s.

| | `stat`/s |
|---|---|
| The empty daemon, 4 threads per mount | 300,919, 274,973, 252,510 |
| The empty daemon, 1 polling thread | 184,439, 173,303, 174,076 |
| reelfs | 114,960, 115,015, 105,230 |
| reelfs, with 1 more thread that writes the replies | 138,528, 136,990, 104,403 |
| With 2 | 138,678, 147,022, 95,301 |
| With 3 | 117,077, 106,630, 119,503 |

**Ten times CephFS, 247,000/s, is 90% of what a daemon without a file system reaches.** reelfs is at 66% of the empty daemon with
one thread. It uses 7 of the 8 mounts, since the benchmark reserves one for writing, and about a fifth of its callers' time goes to
the first 0.6 s, in which the new directories are too young for a lease. In the daemon's profile 56% is the interrupt that wakes the
caller, 28% the rest of the kernel, and 10% reelfs.

The reply threads took that wake-up off the event loop, and cut a cached request from 14 to 3 us there. But the callers then waited
for their own wake-ups instead. At most a quarter more, for two polling cores per mount, was not worth a second reply path.

## The lookups before a create or a rename

They are 42% of the time for which a publish holds the directory's lock: three of about 500 us, beside two commits of 1,050 us.
Two ways to drop them were rejected without being built:

- **A lease on the name that a session has just created.** A new leader would have to wait out unknown leases before any change,
  which adds 1.1 s to every failover, or each create would log one more row.
- **Answering from old state when `/proc` shows the caller inside `rename`.** The daemon cannot tell the last component from the
  others without reading the caller's memory, and a wrong guess is a wrong `ENOTDIR` or `ENOENT`.

## The gain of each part of the client's cache

One part at a time was switched off in a build just after d65c86d, on a quiet machine, in three rounds. Commands are in ms, on the
1,501 entries of `scripts/time-commands`.

| Switched off | `ls -lR` | Import, again | `tar x` | `stat`, 1000/s | `list_directory`, 1000/s |
|---|---|---|---|---|---|
| Nothing | 529, 482, 543 | 398, 316, 309 | 5,690, 6,199, 5,979 | 95, 100, 93 | 93, 90, 94 |
| Reading a listed page again with attributes | 507, 645, 552 | 310, 309, 281 | | 99, 92, 102 | **53, 50, 40** |
| Reading a small directory whole | 429, 450, 541 | 364, 264, 316 | | **82, 82, 67** | 93, 87, 94 |
| Cached listings | 459, 512, 439 | 304, 424, 248 | | 102, 91, 107 | 94, 90, 92 |
| Path leases | 495, 498, 462 | 265, 281, 299 | **6,278, 7,624, 8,368** | 108, 105, 108 | 101, 85, 78 |
| The whole cache | 2,075, 2,669, 2,631 | 984, 1,266, 1,107 | 5,886, 6,314, 7,075 | 26, 21, 23 | 24, 20, 17 |

The cache as a whole gains 3.5 to 5 times on reads. **Cached listings show no gain here**, where a round trip is 0.4 ms. They stay
because a warm launch is meant to send no request. The gain of path leases on `tar x` is doubtful, since it is faster again without
any cache, and `stat` was a tenth faster without them.

Without striping of bulk transfers over six gateways, `read_frame` ran at 460, 474 and 492/s against 335, 529 and 602: no clear
difference with 64 streams. The room that the encoder reserves behind a large value was never measured by itself.
