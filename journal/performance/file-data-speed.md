# The speed of file data

Three nodes on one 32-core machine with one virtual disk. Compilers and other clusters ran beside every measurement, and the
disk's rate moved by a factor of two within an hour. Only neighboring runs can be compared. "Quiet" marks runs on such a
machine that ran nothing else. The first two sections led to a fixed depth of 3 MiB, which [the next ones](#the-regression-to-47-frames-per-second)
replaced.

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

The page cache wins, against [the earlier measurement](../design/chunk-store.md), and a frame that is read soon need not come from the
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

## The regression to 47 frames per second

With the fixed depth, `posix:publish_frame:8192` fell from 86 to 47 frames/s. The depth was only half of the cause.

### Duplicate writes

The disk wrote about 6,600 MiB for 170 frames, whose three copies are 4,080 MiB. A write that waited 500 ms behind its own
connection's window was hedged through another gateway, which stored three more copies. The hedge is now postponed while the
connection completes other transfers. That alone gave 59 frames/s against 36, one run each, with the same 1,400 to 1,500 MiB/s at
the disk. The first version accepted a reply within the whole hedge delay, which would have doubled the stall at a paused node.

### What the device does

A test program appended with several methods, beside three logs that each overwrote 4 KiB and synced. The file system has no
journal, and the device has one queue. Runs of about a second; a cell lists every run.

| Writers x request x requests per sync | MiB/s | The log's write and sync, p50 / p99 in ms |
|---|---|---|
| None | | 0.2 / 0.5 |
| 9 x 1 MiB x 1 (the fixed depth, for three nodes) | 1,451; 1,358; 1,376; 1,456 | 3.8 / 7.6 |
| The same after `fallocate` | 1,497 | 4.0 / 6.9 |
| 24 x 8 MiB x 1 | 1,107; 1,285; 1,214 | 0.5 / 120 |
| The same with real-time I/O priority for the log and idle priority for the data | 1,669 | 1.5 / 106 |
| 3 x 256 KiB x 32, `sync_file_range` | 1,113; 1,037 | 0.5 / 1.4 |
| 3 x 1 MiB x 8, `sync_file_range` | 1,294; 1,469; 1,560 | 1.6 / 3.8 |
| 6 x 1 MiB x 8, `sync_file_range` | 1,313; 1,750; 1,488 | 3.8 / 6.1 |
| 3 x 1 MiB x 16, `O_DIRECT` | 1,195 | 3.1 / 7.4 |
| 3 x 1 MiB x 8, `O_DIRECT` from a huge page | 2,106; 1,863; 1,869; 1,598 | 2.6 / 6.1 |

- The device serves requests in order, at no more than about 2,100 MiB/s, and GlusterFS drove it at 1,600 to 2,260. **So three copies of
  8 MiB allow about 87 frames/s here, and a tie is the best result.**
- The log waits for the bytes in the device, twice: for its write and for its flush. The size of the batch behind a sync does not
  matter. That separates the two, which had been one setting.
- Priority does nothing, because the scheduler passes every request on at once. Preallocation gains nothing without a journal.
- `sync_file_range` reports an I/O error in place of the next `fdatasync`, so its failure ends the process too.

### The choice

Quiet, three rounds. "Beside" is `peak --rate 10000 --publish-rate 200` beside 16 streams. GlusterFS made 72; 107; 96 frames/s.

| Per node | `publish_frame:8192` | Beside: MiB/s | Beside: publish p99, ms |
|---|---|---|---|
| 3 batches of 1 MiB (before, without the duplicates) | 65; 70; 58 | 557; 477; 443 | 25; 30; 30 |
| 8 batches of 8 MiB | 111; 101; 79 | | |
| Batches of 4 MiB in pieces of 1 MiB, 4 at once | 111; 91; 80 | | |
| The same, 8 at once | 102; 101; 84 | | |
| The same, 1 at once | | 696; 621; 563 | 28; 31; 41 |
| Pieces of 256 KiB, 1 at once | | 589; 581; 512 | 26; 20; 20 |
| `O_DIRECT` from a huge page, 2 or 4 pieces of 1 MiB | 88; 85; 77 or 103; 94; 73 | | |
| The same, 1 piece of 1 MiB | | 581; 568; 464 | 21; 18; 22 |
| The same, 1 piece of 512 KiB | | 467; 507; 413 | 17; 15; 17 |

No one depth serves both columns, so it is 6 MiB, and 512 KiB while two conditions hold over 32 MiB of data:

1. The log got more than four entries per MiB. A stream causes between one and three. The latency of the log's syncs was not used, because
   the streams' own commits keep the log busy and slow.
2. The backlog of chunks was never empty. Without this condition, `render` at 100 frames/s of 2 MiB, which uses under half of the
   disk, had a publish p99 of 180 and 101 ms with 256 KiB, against 80 and 72 before, and of 122 and 40 with 512 KiB, against 54 and 31.

A lone client beside an ingest does not meet the first condition. It waits behind 6 MiB per node, where it was 3.

The pieces in that table were larger than their name: the kernel writes back whole folios, and one large write call makes folios of
up to 2 MiB. The data now enters the page cache piece by piece. After that, on the busy machine, 256 KiB gave 250 and 284 MiB/s with a
p99 of 22 and 20, 512 KiB gave 354 and 22, and 1 MiB gave 426 and 31.

`O_DIRECT` from a huge page is about as good, and was left out: it needs padded batches, and a frame that is read soon would come
from the disk. It was a prototype that is not in the history.

**Why a rise of at most half stays out of reach on one device.** A publish is three to five commits in series, and a commit is at least two
requests, each behind one piece of each of the three nodes. With pieces of 512 KiB at 1,500 MiB/s that is 1 ms per request and 6 to
10 ms per publish, on top of about 7. Even at 256 KiB, with 50% of the disk's rate, the log's own p99 tripled in the test program.

### The result

e92a0fb against the build before these changes, alternately, at a load average above 40 and with other writers on the disk. The newer build also has
changes to the metadata path. The final design was not measured on the quiet machine.

| | Before | After |
|---|---|---|
| `publish_frame:8192`, where GlusterFS made 77; 73; 82 | 43; 43; 40 | 64; 62; 64 |
| `read_frame` | 498; 441; 433 | 610; 540; 567 |
| Beside streams: publish p50 | 21; 24; 25 | 13; 12; 9.2 |
| Beside streams: publish p99 | 35; 40; 137 | 22; 25; 19 |
| Those streams, MiB/s | 403; 365; 331 | 384; 363; 352 |
| `render --sessions 200 --rate 100 --frame-size 2MiB`, publish p99 | 42; 56; 56 | **65; 84; 74** |
| `render --sessions 500`, tasks/s in 2 s | 568; 323; 262 | 542; **30**; 327 |
| One stream of 700 KiB frames, MiB/s | 40; 41; 23 | 40; 38; 35 |
| 2 MiB | 114; 79; 76 | 105; 74; 94 |
| 8 MiB | 228; 202; 174 | 249; 187; 254 |
| 49 MiB | 332; 342; 298 | 381; 312; 322 |
| 1 GiB | 438; 457; 293 | 441; 405; 480 |
| Reading that from the disk | 1,191; 884; 858 | 1,319; 969; 976 |

The run with 30 tasks/s is unexplained; the open-loop run just before it also fell behind. An unaligned chunk was written back as two
pieces in series. With one, the next commit, that `render` p99 was 38 and 94 against 37 and 100, and one run of `publish_frame:8192` made 75.

One earlier pair of runs, during which the publish p99 without streams was 50 and 11, had a p99 beside streams of 77 after and 45 before.

**One stream of small frames is bound by latency.** At 2 MiB, three copies occupy the disk for 3 ms. The lookup, the create, the commit
of the last chunk and the rename follow each other, at 1 to 1.5 ms per commit, and so do the transfers to the gateway and to the other members,
and the segment's sync. The best median was 11.8 ms. Only a create or a rename that returns before it is durable would hide them.

**Many streams** lose to GlusterFS on the busy machine. A likely cause, not isolated: the kernel runs one create or rename per directory and mount
at a time, and ours each wait for a commit behind the data, while GlusterFS syncs neither.

## The cipher

In `read_frame`, OpenSSL's AES-GCM had 37% of the samples of a mount's loop and 35% of those of a data lane. OpenSSL 3.0 does not use
the vector AES instructions, and Debian 12 has no later version. The kernel here has no TLS module. A record layer of our own would
also save two copies, but would be security code to maintain. So a provider gives OpenSSL the cipher of Intel's multi-buffer library.

| | OpenSSL | Provider |
|---|---|---|
| Encrypting a record of 16 KiB, 600 and 100 bytes, ns | 6,705, 656, 451 | 1,719, 200, 178 |
| `read_frame`/s, alternating, with no other change to reads | 521; 637 | 797; 760 |
| Its server CPU per frame, ms | 13.1; 11.1 | 9.0; 8.7 |
| One cold stream through a mount, MB/s, one run | 965 | 1,600 |

Every call of that library writes a global error code. With its three calls per record, six threads needed 494 ns for 100 bytes,
more than OpenSSL, so the provider makes one call. The price is that reelfs needs amd64 with AES-NI.

After this, a mount's loop is about a quarter busy during one stream, so more threads for decryption would gain nothing. In
`read_frame`, the readers and the reply threads, which allocate, fill and copy the kernel's pages, have 28% of the machine's samples,
the mounts' loops 12%, and the data lanes 16%. One stream is limited by the same serial work in the reader's thread and one reply
thread. A kernel read-ahead of 2 or 4 MiB instead of 1 gained nothing beyond the noise.

It did expose a fault: concurrent unaligned reads dropped each other's blocks from the client's read-ahead, which then started
again. With 4 MiB and reads of 128 KiB, a stream made 501 to 691 MB/s before the fix and 882 to 1,400 after it.

A profile of `read_frame` at 85a83a6, with its setup, without LTO and on the busy machine, at 595 frames/s: the readers have 32% of the samples,
mostly to add pages to the kernel's cache, copy them and drop them; the data lanes 26%; the mounts' loops 17%; their reply threads 11%; and
the threads that read and checksum chunks 3%. Within those, copies in user space are 7% and the cipher 6%. Nothing was changed. Bypassing the page cache
would remove the largest part, but only helps a program that reads each frame once, in large requests.

## Earlier work on reads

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

200 appends of 100 bytes through a mount, one run each:

| Size at the start | Stored | Bytes that a node writes per append | Time per append, ms |
|---|---|---|---|
| 0 | Inline | 14,200 | 1.1 |
| 20,000 | Inline | 34,300 | 1.1 |
| 44,000 | Inline | 110,800 | 1.5 |
| 70,000 | Chunks | 28,700 | 3.9 |
| 1,500,000 | Chunks | 12,200 | 3.6 |

The floor is one page of the log, 4 KiB. An inline append logs the whole row again. The third run is twice its row, probably because the
log prepared a segment during it. Moving a growing file out of line early would save at most half of the bytes for the first 64 KiB of a file, and triple the time of
each append, so it was not built. The real fix is a log record that appends to a row, which released nodes could not decode. [The tail](large-frames.md#small-writes) has since replaced both.
