# The tail and the lone request

Figures are from a quiet 32-core VM with three nodes and the clients, unless marked "busy machine". Latencies are in ms.
"Open" is `peak --sessions 9500 --rate 250000`, and "closed" is `peak --sessions 4000`.

## Before and after

28d79ee and ac9edb8 ran alternately. ac9edb8 has batches of 64 requests, which were raised to 192 afterward.

| | 28d79ee | ac9edb8 |
|---|---|---|
| Open, 10 s: publish p50 | 12.9, 6.9, 6.3 | 7.5, 5.9, 6.6 |
| Publish p99 | 70, 78, 31 | 44, 16, 18 |
| Publish p99.9 | 172, 197, 207 | 137, 40, 95 |
| Closed, 5 s: publish p99 | 66, 66, 86 | 44, 39, 20 |
| p99 of all operations, **worse** | 32, 43, 41 | 76, 95, 89 |
| 1000 operations/s, **worse** | 449, 506, 486 | 436, 457, 391 |
| `hot-create --sessions 8000`, 14 s, a kill at 8 s: 1000/s in the last 3 s | 111, 126, 129 | 160, 169, 175 |
| Longest stall | 1,226, 1,587, 1,023 | 474, 758, 898 |
| CPU per create, us | 76, 73, 66 | 77, 72, 77 |
| `hot-create --sessions 1`: p50 | 0.72, 0.68, 0.66 | 0.51, 0.44, 0.48 |
| CPU per create, us, **worse** | 837, 825, 772 | 1,844, 1,617, 1,751 |

The changes were measured together, and with other commits, but most of them act on different rows. In the first 3 s after
the kill, ac9edb8 made 79,000 to 181,000 files/s. Open, at ecb3c02 on the busy machine, one run each: the longest stall was
305 ms after a kill and 889 ms after a pause. No run of 60 s was made.

## Changes

**Polling before sleeping** (the last two rows). A lone create wakes eight threads in a row. A lane now polls for up to
500 us if its recent waits were that short, it is less than half busy, and no other thread took its core in the last 250 ms.
The create is then at its floor of 0.5 ms. On the busy machine the backoff leaves little: 0.85, 0.97, 0.84 against 0.78,
0.95, 0.69.

**Methods take turns.** A closed loop collects its sessions at the slowest lane, and each step of a publish waited behind
them. Now the most frequent method bears the queue: publishes gain and `getattr` loses. The batch size, six runs of 3 s,
closed, as median (range):

| Batch, polling | 1000 operations/s | CPU per operation, us | p99 of all | Publish p99 |
|---|---|---|---|---|
| 64, on | 428 (374 to 520) | 32 | 80 | 42 |
| 64, off | 429 (326 to 482) | 32 | 89 | 57 |
| **192, on** | 502 (436 to 567) | 28 | 56 | 40 |
| 192, off | 546 (496 to 593) | 26 | 49 | 46 |

So polling may cost a saturated machine 8%, in lanes that wait for the slowest one. It stays on for the lone request.

**Leaders after a failure.** A lane leads two shards. Elections gave some lanes both shards of the dead node's lane, and a
closed loop then runs at half its rate, which is what was measured. A shard whose first replica is down now moves to a
replica that the map determines, so each lane leads three.

**No hedge into a backlog.** With 8,000 sessions the slowest lane's queue exceeds 250 ms, so each of its requests was sent
twice. The hedge delay followed the average of all lanes, which stayed low. This is the probable cause of the stalls above
1 s; RocksDB logged no write stall in the runs that were checked.

**The log's disk.** In a trace of every sync (busy machine), the p50 was 0.3 ms and the p99 2.3 ms, and most slow publishes
coincided with slow syncs. A separate program with three syncing writers gave the sync that 97% of the time is spent within:

| Beside the syncs, busy machine | ms |
|---|---|
| Nothing | 2.0 to 2.3 |
| Zeroing a segment through the page cache, 1 MiB per sync | 7.0 |
| With `O_DIRECT`: 1 MiB, 128 KiB, and 64 KiB at 40 MB/s | 3.5, 6.3, 2.1 |
| A table file at 50 MB/s: 1 MiB in flight, and 128 KiB | 6.7, 2.2 |

That is noisy, and whole runs on the busy machine showed no difference. Direct writes of 128 KiB and 256 KiB for table files
were kept, also because filling fresh page cache took 70 ms of CPU per segment. The price: a lagging follower's entries and
a restart read the log from the disk.

**A hash index for write-back tables.** Applying rows fell from 8.1% to 5.0% of the `hot-create` profile. The writer thread
now sorts each table, and a new leader sorts them at its first scan. The total CPU did not change measurably.

## Shards and lanes per node

Closed, 5 s, three runs at ac9edb8:

| | 1000 operations/s | CPU per operation, us |
|---|---|---|
| 4 shards per node | 408, 540, 379 | 33, 26, 36 |
| **8** | 436, 457, 391 | 32, 30, 35 |
| 16 | 391, 436, 401 | 35, 32, 34 |
| 8, on 2 lanes instead of 4 | 228, 260, 254 | 33, 29, 30 |
| 8, with huge pages in jemalloc | 435, 520, 422 | 32, 27, 32 |

The shard count is within the noise. Open, for 5 s, 4 shards had the best publish p99: 11.4, 11.5, 11.8, which runs of 8
shards reach in their good seconds only. 8 stays, because with one shard per lane a failure must double some lane's load,
and added nodes need shards to take. 8 lanes were worse when open: a p99 of 32, 21, 20, and 79 us per operation against 54.

## Tried without a gain

- CUBIC instead of BBR, on the guess that pacing delays small packets (busy machine).
- Polling also in busy lanes, six open runs of 3 s: the publish p50 fell from 5.8 to 4.9, and to 4.5 with polling clients.
  The p99 of a good second stayed near 11. Not adopted, because every lane would always take a whole core.
- Pinned threads were better on the busy machine. The attempts on the quiet one probably never found the threads, so
  pinning and a lower priority for compaction are untested.

## Runs on a contended host

These runs of 5bbce17 waited 480, 315 and 125 s for the host's CPUs, in rounds of 131 to 151 s. The last column has the medians
of 228298d with little contention. With waits of 6 to 13 s in rounds of 62 s, [da0ca4e](baseline.md#da0ca4e-against-010) met every
floor below on its medians, in runs that were mostly shorter. Only its `hot-publish` rate was clearly below that of 0.1.0: by
7%, with 9% more server CPU per frame (268 against 247 us). The cause is unknown.

| Command | Figure | Runs | Floor | Goal | Verdict | 228298d |
|---|---|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 15`, with `FAULT=kill` at 8 s | Server CPU per file, us | 118; 96; 104 | | 60 | **Missed** | 75 |
| `hot-create --sessions 8000 --duration 3 --rate 40000` | Longest wait, the split included | 130; 177; 20 | 100 | | **Missed** | |
| `hot-create --sessions 3000 --duration 8 --protocol nfs` | Files/s | 20,755; 37,401; 61,888 | 40,000 | | **Missed** | 56,911 |
| `hot-publish --sessions 8000 --duration 8` | Frames/s, half with each kind of temporary name | 25,776; 29,667; 57,974 | 20,000 | 50,000 | **Floor only** | 57,416 |
| `move --sessions 2000 --duration 8` | Moves/s | 17,669; 12,857; 39,670 | 1,000 | 20,000 | **Floor only** | |
| | Slowest move | 1,119; 864; 309 | | | | |
| `peak --sessions 9500 --duration 10 --rate 250000` | Operations/s | 248,226; 215,656; 249,832 | | | **Held only in the third run** | 249,832 |
| | Publish p50 | 115; 94; 7.4 | | | | 7.3 |
| | Publish p99 | 442; 203; 20 | 50 | about 4 | **Missed** | 32 |
| | Publish p99.9 | 557; 274; 34 | | | | 283 |
| | Longest stall | 686; 529; 90 | | | | 428 |
| `peak --sessions 4000 --duration 10` | Server CPU per operation, us | 62; 74; 68 | | 20 | **Missed** | 31 |

## What remains

**The publish p99 is 10 to 15 ms in a good second, against a goal of 4.** A publish is 12 one-way hops and 3 syncs. At
250,000/s the 12 lanes and the 8 client loops are 80% to 95% busy, since they batch only as much as they must, and each hop
waits for an iteration: a read takes 1 to 1.6 ms instead of 0.3. A read without its ReadIndex round would be cheaper, but
would depend on the server's clock.

**About one second in five has a p99 of 40 to 200.** In eighteen identical open runs of 7 s, the p99 of the whole run was
from 14 to 127, with a median of 31. In such a second one lane or client loop is about half as fast. No sync took more than
10 ms and no iteration more than 31 ms in six traced runs, so nothing blocks. The probable cause is the VM: on the busy
machine, 20 threads that each chase pointers in 4 MiB took 17, 122 and 190 ns of CPU time per load (p10, p50, p90 of 200 ms
intervals). Table flushes that share a core with a lane are not ruled out.

**28 us per `peak` operation, against 20.** Packets are 30% of the profile (sends 15%, TLS and allocation 8%, receives and
`epoll` 7%), the gateway and shard code of reads 12% and of creates 8%, the row cache 6%, RPC and Raft 8%, and the threads of
the log and RocksDB 16%. No function of reelfs has more than 3%. A create's 63 to 77 us are 30% RocksDB's threads once
compaction has begun.

[Server CPU, and the causes of the slow seconds](metadata-cpu-and-tail.md) continues from here.
