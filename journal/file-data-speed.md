# The speed of file data

Three nodes on one 32-core machine with one virtual disk. Compilers and other clusters ran beside every measurement, and the
disk's rate moved by a factor of two within an hour. Only neighboring runs can be compared.

## The roofline

**The disk has no single limit.** `fio`, appends with `fdatasync`, and a 4 KiB overwrite with `fdatasync` beside them that stands
for the metadata log:

| Writers x size | MiB/s | The log's sync, p50 / p99 in ms |
|---|---|---|
| None | | 0.35 / 0.86 |
| 1 x 1 MiB | 545 | 0.55 / 3.5 |
| 3 x 1 MiB | 761 | 2.7 / 5.5 |
| 9 x 2 MiB | 924 | 15 / 27 |

Those are direct writes. Later, through the page cache, 9 x 1 MiB gave 1,464 and 837 MiB/s, and 48 x 8 MiB gave 2,007 and 1,473.
A file's rate is a third of these. Direct reads reached 1,712 and 1,773 MiB/s.

Even one writer of 1 MiB, at 59% of the rate, quadruples the log's p99. **On one device, 85% of the disk and a rise of the
commits' p99 by at most half exclude each other**, whatever the file system does.

**CPU.** A written byte is encrypted or decrypted six times, and a read byte twice. OpenSSL 3.0 did 2 GB/s per core here. It was
a fifth of the read profile, and the kernel's copies and page handling were most of the rest. One stream reads through one
client thread, which limits it to about 900 MiB/s.

**Latency.** A frame of 2 MiB is a create, a chunk write, a commit and a rename in series, so one stream of them leaves the
disk idle about half of the time.

## Depth of the writes, and the page cache

Eight streams of 8 MiB frames beside `peak --rate 10000 --publish-rate 200`. Two rounds. Without the streams, a publish had a p99
of 5.8 ms. "Limit" is a third of `fio` with 9 x 2 MiB: 276 and 282 MiB/s around the first round, 230 and 383 around the second.

| Writers x batch per node | MiB/s | Publish p99, ms |
|---|---|---|
| 3 x 2 MiB, `O_DIRECT` (before) | 277; 252 | 86; 96 |
| 2 x 1 MiB, `O_DIRECT` | 279; 241 | 46; 47 |
| 1 x 2 MiB, `O_DIRECT` | 216 | 37 |
| 1 x 1 MiB, `O_DIRECT` | 154 | 49 |
| 3 x 2 MiB | 314 | 57 |
| 3 x 1 MiB (chosen) | 373 | 38 |
| 2 x 1 MiB | 309; 286 | 29; 33 |
| 1 x 2 MiB | 215 | 24 |
| 1 x 1 MiB | 247 | 30 |

The page cache wins, against [the earlier measurement](chunk-store.md), and a frame that is read soon need not come from the
disk: `read_frame` rose from 181 to 359/s in one pair of runs. The `O_DIRECT` path was last in the parent of 9eefb9d.

64 streams through mounts want far more depth. Frames of 8 MiB per second, each line from neighboring runs:

| 3 x 2 MiB direct | 3 x 1 | 12 x 1 | 24 x 1 | 3 x 8 | 8 x 8 | 8 x 8, gateway window of 64 MiB | GlusterFS |
|---|---|---|---|---|---|---|---|
| | 58 | | | 50 | | 87 | 94 |
| | 55 | 66 | 62 | | | | 86 |
| 29 | 49 | | | | 84 | 99 | |
| | 47; 27 | | | | | 73; 80 | 108; 87 |

That depth raises the publish p99 beside the streams from 21 to 112 ms. The publish p99 is the main figure, so the default stays
shallow, and `chunk_write_depth_mib` selects the depth. Even then GlusterFS is ahead. The likely cause is that it syncs no create
or rename, while ours wait in the same disk queue, one at a time per mount.

Not built: a depth that grows when the metadata log is idle. A lone `tar x` during an ingest would then get commits of 100 ms,
and never reach the rate that shrinks the depth again.

## Reads

| Change | Before | After |
|---|---|---|
| A frame refers to its file data instead of copying it, and a mount answers large reads from two other threads. `read_frame`/s on tmpfs | 446; 423; 459 | 542; 523; 490 |
| The first of these alone: server CPU per frame, ms | 20.3; 20.8; 19.1 | 16.5; 16.8; 16.4 |
| No kernel read-ahead on segments, and 16 blocks of read-ahead in the client. One stream from the disk, MiB/s | 604; 641 | 941; 868 |

The copy had been a quarter of a data lane's samples, and the kernel's copy within the reply a quarter of the mount's. Reads are
striped over the replicas, so each node's kernel read ahead what the other two were asked for. With eight streams on one client
thread, that last change showed no gain: 659 and 899 before, 758 and 707 after.

Against MooseFS, which does not encrypt, alternating: 498, 513 and 495 frames/s against 528, 548 and 576. On a nearly idle
machine one run reached 646. Right after `publish_frame:8192`, whose frames are then being collected, it was 369, 540, 433 and
395, against GlusterFS's 454, 448 and 370. The data lanes and the mounts' loops are each about 90% busy, so the next gain needs
cheaper encryption; OpenSSL 3.0 does not use this CPU's vector AES instructions.

## The inline limit

One run each. "One" is the median of a single session in ms, and "many" the rate of 128 sessions.

| Limit | Publish 16 KiB, one / many | Publish 64 KiB | Publish 256 KiB | Read 16 / 64 / 256 KiB, one |
|---|---|---|---|---|
| 4 KiB | 7.2 / 5,505 | 11.3 / 4,066 | 10.1 / 1,485 | 1.2 / 1.5 / 1.6 |
| 16 KiB | 5.6 / 6,212 | 10.1 / 3,577 | 10.1 / 1,207 | 0.55 / 1.6 / 1.4 |
| 64 KiB (kept) | 4.1 / 7,124 | 3.7 / 2,056 | 7.0 / 1,541 | 0.59 / 0.64 / 1.6 |
| 256 KiB | 3.5 / 7,508 | 4.5 / 1,687 | 6.3 / 426 | 0.53 / 0.50 / 1.0 |

At 16 KiB inline wins on both counts, and at 256 KiB it loses 70% of the rate. At 64 KiB it halves the rate and more than halves
the latency of a publish and of a read, so the limit stays.

## Small appends

An append of 100 bytes made a node write 60 KB while the file was inline, because the whole row is logged again, and 14 KB at a
size of 1.5 MB. Moving a growing file out of line early would cut the first figure; it was not built.
