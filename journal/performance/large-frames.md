# Large frames and small writes

## The problem

A 50 MB frame took 48 commits and 48 layout reads, and no gateway ever saw the 8 MiB that a stripe needs. On 12 simulated nodes, a cold
byte crossed the network 1.86 times. Three nodes wrote 36 to 186 kB for an append of 100 bytes, and 33 times the size of 4 KiB overwrites.

[The floors for file data](data-floors.md) has later measurements, and the causes that were not isolated here.

## The roofline

Separate machines with 8 cores, whose traffic passes through tunnels that use those cores. One run each.

| | Cluster A | B | C |
|---|---|---|---|
| One TCP stream, to each of three machines, MB/s | 64; 193; 203 | 59; 70; 207 | 243; 97; 104 |
| Three streams to the first of them | 62 | | |
| One stream to each of four machines, together | 519 | 313 | 511 |
| Synchronous writes of 1 MiB | | 113 to 227 | |

**Wrong guess: a client has one link of 130 MB/s.** For that link I had planned to send the pieces of a frame one after another, so that each
is forwarded while the next is sent. The limit is per pair of machines, and differs threefold between pairs, so the pieces go in parallel.

A frame of 32 MiB is four pieces, and waits for the slowest: 8 MiB at 100 MB/s (84 ms), 11 MiB from its gateway at 500 MB/s (23 ms), four
fragments on each disk (20 ms), the copy through FUSE (30 ms) and a small publish (33 ms). That is 190 ms, and 217 were measured. A gateway cannot
forward a fragment before the piece is complete, because each fragment has the checksums of all. Encoding in the client would save that hop, but send 1.5 times
the data over the client's link, and trust the client with parity. It was not built.

## Writes

An upload returns signed extents, and one commit applies many. The client keeps the data until the commit. Dropping it after the upload would
allow one commit for any size, but an outage longer than the collector's delay would then lose a frame. So 210 MiB take at most 4 commits in the test, and
a slow stream takes two per second, which also keeps the 500 ms within which a write is sent.

Every failure of an upload or of its commit has one remedy: the same data as single writes. That path already decides `ENOSPC` in the shard and
rewrites fenced chunks, so it makes progress however short the epochs are.

| One stream through a mount, 12 nodes, MB/s | 32 MiB | 256 MiB | 1 GiB |
|---|---|---|---|
| Six gateways in rotation, one piece each (cluster B) | 106 | 138 | |
| The gateway that should finish first, two pieces each, eight in all (cluster C, chosen) | 155 | 273 | 301; 217 |

The clusters differ: relative to four TCP streams, the second column rose from 44% to 53%, and the first fell from 34% to 30%. In a rotation, the slowest
pair limits the stream to six times its rate.

36 streams of 32 MiB frames on 18 mounts of 6 machines, with `fsync`; each machine then reads another's frames. One run each, MiB/s:

| 12 nodes | Write | Read |
|---|---|---|
| Before these changes and stripes (cluster B) | 850 | 1,745 |
| MooseFS, three synchronized copies, no encryption (cluster C) | 645 | 2,231 |
| reelfs (cluster C) | 1,219 | 2,123 |

One of MooseFS's six clients wrote only 25 MiB/s; had it been like the others, the sum would be 745. Six seconds after its start, on cluster B, MooseFS
wrote 124 and read 1,419. GlusterFS was not run, because its management port is outside the range that these machines allow.
During our writes each disk took 177 MiB/s, which is about the synchronous rate above, but was reported only 18 to 41% busy, and each server
used 3.3 cores with its tunnels. The limit was not isolated. On 12 nodes every stripe waits for every disk and for the slowest pair.

On one machine with three nodes, where pieces are 1 MiB, batched commits gain no speed: 88 and 92 ms per 32 MiB before, 83 and 105 after.

## Reads

A mount does not speak the chunk protocol. It sends an ordinary read with a ticket to the holder's gateway, so degraded reads, repair and the cache
stay in one implementation, and a wrong holder costs only a hop. A ticket whose chunk is gone is answered from the current layout.

| 12 simulated nodes, bytes sent per byte read | Through gateways | With tickets |
|---|---|---|
| A cold file of 70 MiB | 1.86 | 1.0004 |
| 300 readers of one MiB | 1.08 | 1.08 |

The gateway decides what is hot, and not the holder, which would first receive a handshake and a read from each of 8,000 workers.
With 192 gateway lanes, at most 384 sessions per 10 s go to the holders of one window.

A mount that reads large files connects once to each node, until it has been idle for one to two minutes. For 9,500 mounts on 48 nodes that is 456,000
connections, or 9,500 per node. 5,200 connections took 39 kB each on a real node, so a node needs 370 MB. The limit per lane and credential name rose to 16,384.

Scattered 64 KiB reads already fetched only their ranges: the network carried 1.07 times their size. When they cover a quarter of the file, it carries 1.07
to 1.27 times, probably because the kernel then reads ahead. Playback of 50 MB frames took 178 ms with 16 MiB of read-ahead (B) and 188 ms with 32 MiB (C), so no
gain was shown; the larger value is meant for hard disks.

Concurrent cache loads returned wrong data at first, because they were keyed by the chunk id, which the fragments of a stripe share.

## Small writes

Three nodes on one machine, through a mount: `write_bytes` of all three servers.

| | Before | After |
|---|---|---|
| 100-byte appends from offset 0, bytes each | 186,286 | 19,183; 19,852 |
| The same from 70,000 | 35,680 (5.0 ms) | 17,738 (1.5 ms); 17,890 |
| 4 KiB appends, times their size | 14.5 | 15.7; 15.7 |
| Buffered 4 KiB overwrites in 256 MiB | 33; 31 (0.6 ms) | 7.7; 7.6; 5.4 (0.06 ms) |
| The same with `O_SYNC`, 20 s after other writes | 59 | 26 |
| The same at once, beside the collection of their garbage | 130 | 28; 80 |

An append is durable when it returns, so its floor is one 4 KiB page of each voter's log: 12,288 bytes here, or 123 times its size. Only buffering would go below that.

Each change alone, per replica in the simulation: the tail takes an append from 24,808 to 4,532 bytes. With shared uploads, overwrites cost 2.0 times their size at a compaction
threshold of 128 extents, and 1.5 times at 384. A read merges its extents of one chunk, so the longer lists cost few requests. Writes that are scattered
over many GiB share no upload, and should cost as much as synchronous ones.

Rejected without building: a log record that patches a row, because followers would read from the disk while they apply; and rows of pending
writes at any offset, which every read and edit would have to merge, and which save nothing unless many fall into one MiB.

## Publishes beside streams

`farm` with 594 mounts at 15,600 calls/s on cluster C, 12 s and about 760 publishes each. The streams are the studio's rate per node.

| | Publish p50 | p99 | Echo chain p99 |
|---|---|---|---|
| No streams | 33 | 143 | 36 |
| 358 MiB/s of 32 MiB frames | 44 | 254 | 63 |
| The same, with the shallow disk queue whenever the log is busy | 51 | 279 | 106 |

The factor of 1.8 misses the floor of 1.5. Plain TCP echoes slow down by the same factor, and the shallow queue gained nothing, so the cause is
probably the tunnels and not the disks. That variant was one condition in `WriteBackLimiter`, and is not in the history. On cluster B, 400 publishes/s without the
rest of the farm had a p99 of 147 and 193 ms for their calls, and of 254 and 430 ms from their due times.

## CPU, and the three protocols

12 nodes on one busy machine, one session, median ms. The NFS client of the benchmark has one request outstanding.

| | Library | Mount | NFS |
|---|---|---|---|
| Publish 16 KiB | 2.3 | 7.0 | 7.4 |
| Publish 2 MiB | 17 | 21 | 25 |
| Publish 32 MiB | 78 | 85 | 299 |
| Its server CPU | 172 | 173 | 410 |
| Read 50 MB | 31 | 73 | 128 |

A writing server spends 60% in the kernel, 7% in copies in user space, 5% in the cipher, 3% in checksums and 1% in the erasure code. A mount and its writer spend
75% in the kernel, 5% in such copies and 2% in the cipher. None was worth a change. NFS is the largest gap left: each MiB is three copies and a commit, and is encoded later.
Unstable writes would need a verifier that changes whenever any node loses a client's uncommitted data.
