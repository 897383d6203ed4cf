# A node's memory limit

## Problem

With `cache_size_mib = 1024`, nodes peaked at up to 1,039 MiB while they loaded 100 million files, and with 128 at 297. The
excess had been attributed to the log's index without a profile. The cache of file data took up to 512 MiB more, and had no setting.

## Profile

One local node with four lanes and 24 shards, near the end of loading 100 million files, with jemalloc's sampling profiler and
statistics. Its peak was 1,117 MiB, which includes the profiler's own tables.

| Consumer | MiB |
|---|---|
| Block cache: filters 221, data and index blocks 184, their headers 30 | 435 |
| Row caches | 119 |
| Index of the log | 76 |
| Memtables, at that instant | 30 |
| Write-back tables, at that instant | 23 |
| Other allocations: requests, table readers and builders, TLS | 58 |
| jemalloc: free space in partly used pages | 90 |
| jemalloc: free pages that it had not yet returned | 75; 170 at the peak |
| jemalloc: thread caches | 45 |
| jemalloc: its own tables | 41 |
| Program and libraries | 32 |

The guess was mostly wrong. Every cache kept its size, and the allocator held three to four times as much as the log's index.

## Options

| Option | Result |
|---|---|
| A larger fixed reserve | Not built. The overhead depends on lanes, connections and the workload: small files took the old build to 1,517 MiB. |
| Charging each consumer to a budget | Not built. It puts a shared counter on hot paths, and misses the allocator. |
| A thread that reads the resident size, and resizes the block and chunk caches | Chosen (`MemoryLimiter`) |
| 12 bytes per entry in the log's index instead of 40, with index, term, segment and type stored per run | Chosen. By calculation, 23 MiB instead of 76. |
| Limiting each cache to half of the memory, as room for bursts | Removed. Peaks of 1,039, 1,124 and 1,108 MiB in the last row below, against 1,085 and 1,223. |

An eviction does not lower the resident size until the allocator returns the pages, so a loop with one threshold would empty the caches.
Purging at each call would cost page faults. So the caches grow below 13/16 of the limit, nothing happens up to 29/32, and above that the
limiter purges, evicts what is still too much, and purges again.

## Measurements

Peak resident MiB over three local nodes with two lanes. The old and the new build ran at the same time, on a busy machine.

| Load | Limit | Before | After | Server CPU per operation, before and after, us |
|---|---|---|---|---|
| `hot-create`, 2,000 sessions, three runs | 256 | 309, 371, 377 | 227, 231, 231 | 77, 81, 82 and 78, 81, 82 |
| `peak`, 2,000 sessions | 256 | 353 | 230 | 38 and 37 |
| `hot-read` of 64 MiB textures | 256 | 432 | 230 | |
| `hot-publish` of 8 MiB | 256 | 105 | 116 | |
| A rebuild of 10 million files, four lanes, three alternating runs | 256 | 229 | 218 | |
| `hot-publish` of 32 KiB, 500 sessions | 256 | 502 | **332** | 1,304 and 1,396 |
| The same, two runs | 1,024 | 779, 760 | 731, 733 | 1,082, 1,057 and 1,093, 1,061 |
| `hot-create` | 128 | 246 | **156** | 88 and 91 |

The single node with 100 million files and a limit of 1,024:

| Load | Peak |
|---|---|
| `random-stat`, `peak`, `hot-read`, and `hot-publish` of 8 MiB | 923 to 930 |
| `fsck` | 947 |
| `hot-publish` of 32 KiB, on full caches | **1,033, 1,176, 1,085, 1,223**; 1,517 before |

In that last case the write buffers grow by about 500 MiB in two seconds. The evicted blocks are scattered pages, which cannot serve
large allocations, and a purge of 250 MiB of them took 1.2 s. A hard limit would need admission control by bytes, which was not
built. Over a sequence of these loads the limiter took 2% of the node's CPU time, and 0.2% while separate machines loaded 100 million files.

3,000 sessions with their own connections added 80 MiB to each of three nodes.
