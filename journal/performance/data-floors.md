# The floors for file data

[Large frames](large-frames.md) left four open results: publishes beside streams, reads behind MooseFS, a `render` that timed out, and small
writes. Cluster D had 12 servers and cluster E had 13, each with 6 clients, on separate machines with 8 cores and user-space tunnels.

## Uploads on a slow link

A rehearsal in network namespaces, with `tbf` at 1 Gbit/s, wrote slower than MooseFS although the link was full. A probe waits behind the 8 MiB
of an upload. If those took over a second, the gateway counted as silent, and the piece was resent through another while the first copy was
still being sent. The hedge after 1.5 s did the same.

| One run each | Before | After |
|---|---|---|
| Six writers of 32 MiB frames on 1 Gbit/s, MiB/s | 54 | 109 |
| Four writers on that link, seconds per frame of 256 MiB | 22.0 | 8.3 |
| `cp` of 48 MiB at 200 Mbit/s | 8.9 s, 209 MiB sent | 2.1 s, 48 MiB |
| The same at 50 Mbit/s | Unfinished after 40 s and 237 MiB | 8.2 s, 48 MiB |

A bulk channel now reads `SIOCOUTQ` at each tick, and an acknowledged part of a backlog ends the silence and postpones the hedge. The two effects were not
measured apart. Without the backlog as a condition, the kernel of a paused node would keep it alive by acknowledging probes. Progress messages from the server
were the alternative, but need a new frame kind. An attempt still ends after 30 s, so by computation a stream with 64 MiB in flight needs 18 Mbit/s.

## Publishes beside streams

`farm` with 594 mounts ran without a pause, with `--publish-trace`. The load beside it changed every 8 s, in three rounds. An interval has about 430 publishes, so its p99 is
noisy, and the first one is also the first of the cluster. The streams are 11 frames of 32 MiB per second from other mounts on the same client machines. Socket options
were set on the running processes through `pidfd_getfd`, so no variant is in the history.

| Beside the farm | Cluster | Publish p99 of each interval | Of all three | Frame p50 |
|---|---|---|---|---|
| Nothing | D | 183; 82; 93 | 147 | |
| Streams | D | 305; 151; 334 | 265 | 487; 479; 424 |
| Only their disk writes: 4 MiB and `fdatasync` on all servers at once | D | 71; 94; 71 | 79 | |
| Only their traffic, in plain TCP | D | 241; 603; 332 | 372 | 258; 375; 409 |
| Streams, `SO_MAX_PACING_RATE` of 30 MB/s | D | 153; 223; 124 | 189 | 623; 648; 554 |
| Streams, send buffers of 128 KiB | D | 67; 332; 77 | 134 | 655; 870; 696 |
| Nothing | E | 151; 84; 54 | 131 | |
| Streams | E | 219; 149; 74 | 168 | 430; 395; 389 |
| Streams, send buffers of 128 KiB only on the servers | E | 212; 122; 97 | 150 | 542; 510; 456 |
| The same also on the mounts | E | 109; 67; 65 | 76 | 677; 596; 611 |

**The cause is the network, not the disks.** A connection may have 4 MiB in flight. A pair of these machines carries 60 to 200 MB/s, so a request waits up to 20 to 70 ms
in each such queue, and a publish has six round trips. The floor allows about 40 ms in all. With 128 KiB, a queue is 0.7 to 2 ms.

**Wrong guess: the gateway's 11 fragments are the burst that matters.** Limiting the servers alone gained nothing. The limit on the mounts alone was not run.

Small send buffers on both sides met the floor in five intervals of six, and made frames 1.5 times as slow. They are not adopted: 128 KiB per round trip is 6.5 MB/s
for a client 20 ms away. The next step is a limit on each bulk connection that follows its minimum round trip and its delivery rate.

Locally, behind FIFO queues of 4 MB at 400 Mbit/s, one run each, the p99 was 23 ms without streams. With them it was 82 with BBR and 150 with CUBIC, 51 and 71 with send
buffers of 256 KiB, and 158 with CUBIC and `TCP_NOTSENT_LOWAT`. That option limits only the bytes that have not entered the network.

### A rebuild, and hard disks

On E, a machine was killed after those rounds. The p99 was 75 in the interval of the kill, 373 and 244 while its shards and fragments were rebuilt, and then 42 and 41.
In the first of those two, all servers wrote 340 MiB/s, which is less than the 490 of the streams. The snapshots of its shards and the eight reads per rebuilt fragment
were not measured apart.

`PublishIsolationTest` simulates 12 machines with two hard disks each. The p99 of 16 KiB publishes is 4.9 ms without the disk model, with it, beside 64 MiB/s of
stripes, and during the rebuild of a disk. With the metadata on hard disks too, it is 999 ms.

## Many readers

On D, alternating, reelfs read 1,734; 1,939; 1,602 MiB/s, MooseFS 1,371; 1,525; 1,533, and plain TCP in the same pattern 1,807; 1,617; 1,839. So the network is the
roofline, and the earlier 0.95 is within the spread between runs. The writes of MooseFS were uneven: in two runs, one client had a quarter of another's rate.

CPU of `playback` on three local nodes with data in memory, three runs:

| | ms per MiB | Largest parts |
|---|---|---|
| Server | 1.21; 1.03; 1.21 | `send` 34%, `pread` 25%, cipher 8%, copies in user space 8%, checksums 3% |
| Mount | 1.03; 1.20; 0.91 | On 12 nodes: the kernel 68%, copies in user space 10%, cipher 9% |

At the rates of D that is a fifth of a core per server, so nothing was changed. On one overloaded machine, where CPU is the limit, reads stay at 0.95 times
the rate of MooseFS. That gap is no larger than the cipher's share.

**A wrong lead:** with `cache_size_mib = 64`, a server took 2.3 ms per MiB, of which page faults were 24% and the memory limiter 11%. The buffers of the reads
exceed the margin above which it purges the allocator. With the default size, page faults were 0 to 10%.

## The setup of `render`

The first event loop creates the 4,250 entries of the dataset. With 36 sessions on 12 loops it had four mounts, and each had one thread. At the 33 ms of a small publish
that is 35 s, and the large textures are another GiB, in a run that was limited to 70 s. Concurrent calls now use 32 more threads. The setup fell from 3.3 to 1.8 s
locally, and took 13 to 15 s on D and E. The old program was not run there again, so the resent uploads may have had a part in its timeout.

The rates were also too high. The first task of a mount looks up every path, and 100 tiles are 100 round trips of 5 ms in series. On D, 48 mounts that were offered 10
tasks per second finished 5.2. The run with 256 MiB frames on D filled the disks, and is not reported.

## Small synchronous writes

Three nodes on one machine: `write_bytes` of the servers' threads, in kB per call. The overwrites are random, in a file of 32 MiB.

| | Roofline | Log | Chunks | Together | Zeros for new log segments |
|---|---|---|---|---|---|
| Append of 100 bytes | 12.3 | 18.7; 17.5; 17.7 | 0.5; 0.9; 0.9 | 19.2; 18.4; 18.6 | |
| Append of 4 KiB | 24.6 | 30.9; 29.8; 29.8 | 33.4; 33.9; 34.0 | 64 | 0; 49; 0 |
| `O_SYNC` overwrite of 4 KiB, the first 100 | 24.6 | 14.4 | 24.7 | 39 | |
| The same after 1,500 | 24.6 | 39.1; 38.2; 38.4 | 62.6; 57.3; 57.9 | 102; 95; 96 | 35; 25; 25 |

The roofline is one page of each voter's log, and for 4 KiB one page of data per copy. **Nothing above it was removed**, because each part needs a new stored format:

| Excess | kB | Cause | Remedy |
|---|---|---|---|
| Append of 100 bytes | 5.3 | Log records are back to back, so 43% of them cross a page boundary. | Padding between records |
| Overwrite | 12 | A batch's header makes 4 KiB two pages. | Headers apart from the data |
| Overwrite | 26 | The log gets the block's whole row, of up to 384 extents. | A row per extent, or a log record that patches a row |
| Overwrite | 33 | Compaction rewrites 1 MiB per 95 writes. | More extents per block, which slows reads |

The third part grows with the compaction threshold and the fourth falls with it. By that model their sum is least at about 430 extents, and only 1% lower there.
The zeros end when the log reuses its segments. The earlier figure of 80 times included the collection of other writes' garbage.
