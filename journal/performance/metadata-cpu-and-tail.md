# Server CPU, and the causes of the slow seconds

This continues [the tail and the lone request](metadata-latency.md). "Open" is `peak --sessions 9500 --rate 250000`, and
"closed" is `peak --sessions 4000`. Latencies are in ms. Timings are from a 32-core VM that ran only three nodes and the
clients, with the builds alternating. Profiles and traces are from a busy machine, on which two identical clusters side by
side differed by up to 25%, so only their proportions are used.

## Results

7b03957, which includes other work on TLS and on the packets of reads, alternated with release 0.1.0. Its virtual CPUs waited
52, 2 and 1 s for the host in rounds of 102 s, and those of 0.1.0 waited 15, 1 and 0 s in rounds of 29 s.

| | Goal | 0.1.0 | 7b03957 |
|---|---|---|---|
| Open, 60 s: publish p50 | | | 8.1, 6.0, 5.8 |
| Publish p99 | about 4, **missed** | | 24, 16, 13 |
| Publish p99.9 | | | 52, 51, 47 |
| Seconds with a publish p99 above 40 | | | 4, 3, 3 |
| Longest wait of any operation | | | 165, 233, 157 |
| CPU per operation, us, polling included | | | 61, 60, 61 |
| Closed, 6 s: 1000 operations/s | | 401, 370, 574 | 477, 586, 638 |
| CPU per operation, us | 20, **missed** | 33.9, 36.5, 24.6 | 29.1, 25.2, 23.1 |
| `hot-create --sessions 8000`, 6 s: 1000/s | | 221, 214, 281 | 252, 284, 258 |
| CPU per create, us | 60, **missed** | 71, 74, 59 | 69, 63, 66 |
| `hot-publish --sessions 8000`, 5 s: 1000/s | | 52, 54, 63 | 59, 63, 75 |
| CPU per publish, us | | 285, 277, 240 | 269, 260, 227 |

The same build of 0.1.0 varies by 27% to 48% in CPU per `peak` operation and per create between these rounds, so each figure
also measures the host. Creates took 49 to 65 us in runs of 3 s on another host, below. The 7% by which `hot-publish` seemed to
be slower than in 0.1.0 is well inside that variation, and no cause was found: on a third host 36ffa06 made 63, 63 and 66
thousand per second, as 0.1.0 had. On the busy machine, where lanes waited for a core for 60 to 250 ms per second, one open run
of 60 s held its rate with a publish p99 of 145.

## The slow seconds

**The host takes the CPUs.** Beside each second's publish p99, the run recorded the largest steal time of any vCPU. One open
run of bdde129 in each column, with the p99 of its even seconds:

| | Quiet host | Host that gets busy | Busy host |
|---|---|---|---|
| Steal, ms per second | 0 to 10 | 20, rising to 220 | 100 to 350 |
| Publish p99 | 12, 11, 12, 12, **91**, 12, 14, 13, 17, 13 | 12, 13, 15, 16, 21, 17, 25, 29, 29, 28 | 42, 33, 49, 57, 31, 27, 41, 23, 34, 29 |

That explains a p99 of 20 to 60, but not single seconds such as the 91.

**A compaction deletes its input files.** The 91 falls where traced runs end their first compaction. In a trace of system calls, the three
intervals of 100 ms with the slowest log writes were all among the eight in which RocksDB deleted files. The file system is
mounted with `discard`, each `unlink` took 16 to 19 ms, and the log's writes and syncs waited behind it. No single wait
exceeded 11 ms, which is why the earlier traces, which looked for one long sync, found nothing: a publish needs three commits,
and a compaction deletes many files in a row. A separate program deleted three files of 64 MiB beside a syncing writer, twice:

| Deletion | The five slowest syncs |
|---|---|
| None | 1.3 to 4.2; 0.9 to 2.3 |
| `unlink` | 5.2 to 11.8; 1.1 to 13.7 |
| Truncation in steps of 1 MiB, at 256 MiB/s | 1.2 to 1.6; 1.2 to 5.8 |
| In steps of 4 MiB | 1.8 to 2.8; 1.5 to 2.0 |

RocksDB's `SstFileManager` now deletes in steps of 2 MiB. In three open runs of 18 s, the p99 was 168, 65, 31 before and
20, 77, 13 after, and the p99.9 was 211, 160, 150 and 128, 270, 29. So this was one cause, and not the only one.

**Lanes sleep between iterations.** At this load a lane is about 90% busy, and slept in the rest. Each sleep halts the vCPU,
and the sender pays for the wake-up: 5.5% of the profile. A busy lane now polls for up to 125 us. The same three rounds:

| | Publish p50 | p99 | p99.9 | CPU per operation, us: open | Closed |
|---|---|---|---|---|---|
| Sleeping | 7.9, 8.4, 6.3 | 20, 77, 13 | 128, 270, 29 | 55.7, 55.7, 54.9 | 28.4, 31.2, 26.7 |
| **Polling** | 6.9, 7.6, 4.9 | 16, 31, 12 | 116, 56, 17 | 57.0, 57.2, 56.7 | 30.2, 30.8, 25.5 |
| Sleeping, with an extra flush right after the input | 8.6, 8.6, 5.2 | 24, 39, 16 | 32, 174, 51 | 56.4, 55.5, 54.4 | 31.2, 28.6, 30.1 |

The closed figures of the first row are means of two runs. The extra flush sends Raft's messages before the replies to clients are encoded. It gained nothing clear, and was dropped.

**Wrong guesses.** In 19 s of stack samples at 1 kHz, no function outside the network and interrupt code was on a lane's stack for more than
7 samples in a row, except the dispatch of a batch of requests. Rehashing, freeing or sorting a write-back table and page
faults do not show at all, and no lane waited for a disk. In 22 s of system calls, a lane's longest `madvise` took 4 ms and its
longest wait for a mutex 6 ms. While the guest had idle cores, lanes waited for one for 1 to 40 ms per second. So a new
leader still sorts its tables on the event loop: with default options a table has at most 2.7 MiB, about 20,000 rows. Pinning and
priorities were not tried.

**Not explained.** Some seconds have a p99 above 100 without steal time, even now: 1 of 57 with polling, 4 of 57 without,
and 1 of 180 in the runs of 60 s. Probably a whole lane is then too slow for its share, for up to 2 s. The guest has no hardware counters that could show a busy
sibling hyperthread or a page fault in the host.

## Why the publish p99 is not 4 ms

A lane's iteration receives from and sends to about ten connections, and a packet costs 10 to 20 us of kernel and TLS time
on this VM. The lanes therefore batch just enough to keep up, and an iteration takes an estimated 170 us. A hop waits for the
rest of one iteration and for the whole next one. A read has three hops between lanes and takes 1.0 ms, a commit has five and a
sync and takes 1.9 ms, and a publish is three commits. Its median, 5 ms, is thus above the goal for its p99. Open, the
servers send 215,000 data packets per second and receive 300,000. Larger batches would save CPU and lengthen every hop.

## CPU

| Change | Its own gain |
|---|---|
| A pool of coroutine frames per thread | Allocation fell from 6.0% to 4.2% of the closed profile |
| Larger thread caches in jemalloc | Then to 3.3% |
| No second frame for a spawned task | 0.3% of the profile |
| One-byte varints inline, and longer ones in local variables | The varint functions fell from 2.6% to 0.8%, of which some moved into their callers |
| Write-back tables sized in advance, and their slots prefetched | Applying rows fell from 6.1% to 4.4% of `hot-create`, and from 3.6% to 2.8% of closed |
| No `pwritev` of an empty buffer | Two of five system calls per log record. Not timed |
| A jitter in the write-back delay | All 72 replicas of three nodes were written in the same instant. Not timed |
| The log's writer polls | None that is clear. The p50 of a lone create: 0.53, 0.54, 0.48 before, and 0.55, 0.48, 0.58 after. It was removed after 6c77af8: in four alternating runs that p50 was 0.59, 0.57, 0.55, 0.51 with it and 0.54, 0.51, 0.53, 0.56 without, at a fifth less CPU |
| All of these, bdde129 against 36ffa06 | Closed: 27.4, 27.4, 24.9 against 28.6, 26.7, 27.2 us, within the noise. Create: 58.6, 56.2, 59.5 against 63.2, 61.9, 63.5 us |

Then, in runs of 3 s:

| CPU per operation, us | Closed | Create |
|---|---|---|
| `-O2` | 28.7, 28.1, 32.2, 30.2, 28.0, 25.4 | 54.2, 76.7, 53.9 |
| **`-O3` and ThinLTO** | 28.8, 25.5, 28.4, 28.9, 24.1, 22.3 | 52.9, 64.6, 48.8 |
| `-O2`, with `MALLOC_CONF=thp:always,metadata_thp:always` | 28.0, 24.6, 28.9, 29.9, 23.2, 23.3 | 53.8, 63.5, 50.7 |

Both gain about 8%, though `-O2` ran first in each round, which may have cost it something. The objects carry machine code beside the bitcode, so only the link of `reelfs` pays for LTO, and the tests
that start real nodes run that program. That link takes 5 minutes of CPU on the busy machine. Huge pages were not adopted: they raised a node's peak memory from 190 to 350 MiB, and
would do the like to every mount.

**Debian's RocksDB is built with assertions.** The failure below revealed it. Each insertion into a memtable verifies its
position on every level of the skip list, with up to four comparisons per level. RocksDB is about 35% of a create: memtables
13%, compactions 8%, flushes 6% and the lookup of the new name 5%. How much of that the assertions take was not measured.
conda-forge has no version near 7.8, and a memtable of our own would need RocksDB's internal `Arena`.

**A crash.** Reading how RocksDB 7.8 uses insertion hints showed that a batch shares one between the skip list of rows and that
of range deletions, if it is inserted in parallel with other batches. Removing a replica writes such a batch. Eight threads
that erased shards aborted the process in five of six runs. A batch with a range deletion now uses no hint.

**What remains of a closed `peak` operation,** at bdde129: packets 34% (sends 18%, receives 6%, TLS 7%, `epoll` 3%), the threads of
the log and of RocksDB 13%, lookups in RocksDB 3%, listings 3%, the row cache 3%, applying rows 3%, copies 3%, allocation 3%.
The rest is about 20 coroutines per request, none above 0.5%. Confirming a lane's leadership before it decodes a batch of reads
would let each read finish without a suspension. That is the largest idea left, and was not built.

## New terms in shards that a killed node did not lead

Under a saturating `hot-create` with a kill, such shards had 3, 7 and 7 new terms at 32c8da1, against 1, 0 and 0 at 36ffa06. The first
guess, the rule for slow nodes, cannot apply to fewer than six nodes. Four runs on a busy machine, with every new leader and every
transfer logged, made 144,000 to 193,000 files/s and had no such term. [Saturated leaders had resigned](failover-stalls.md#new-terms-under-saturation).
