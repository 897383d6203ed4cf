# The replicated row store

## Problem

A step must see its own writes, uncommitted proposals, applied but unwritten rows and RocksDB, without waiting for the
disk on an event loop. A create is about 6 gets and 5 puts, and a RocksDB put was expected to cost 10 to 14 us.

## Choices

**One hash lookup per read.** The step's writes, pending writes and clean rows share one node per key in `RowCache`. Only
scans need pending rows in order, so scans build that order. Separate layers, with three lookups per read, were not built.

**Write-back in sealed tables.** The applied index must match the rows, so a table is written whole, in one sorted batch.
The log entry marks inserts, so followers too drop a row that is erased before its table is sealed.

**Progress after a cache miss.** Loading a row into a shared cache and running the step again does not guarantee progress:
the row can be evicted or overwritten in between. A step instead keeps what it loads, and keeps the write-back tables from
its first miss on, which mask whatever has changed. A step whose keys differ in every run gains nothing from that; after 8
wasted loads it reads on the event loop.

**One log entry per step.** Sharing an entry needs its index before it is proposed, and Raft was a small part of the
profile, so it was not built.

## Measurements

One voter, one shard, RocksDB with a 1 GiB cache, 500 clients, 1 million creates of 6 gets and 5 puts with random names.
The 32-core VM had a load average of 75 to 107 from compilers, so only the differences mean much. Each pair ran at the
same time, three times. Lane CPU includes Raft, coroutines, the codec and applying.

| Change | Lane CPU per create, us | Longest wait, ms |
|---|---|---|
| One `flat_hash_map` keyed by `string_view` | 16.8, 16.4, 16.8 | 316, 227, 394 |
| The hash in the slot, and 16 tables | 16.3, 15.6, 16.2 | 115, 72, 106 |
| Before the probation queue | 16.9, 17.5, 17.9 | |
| With the probation queue for created and erased rows | 14.1, 14.7, 14.6 | |
| The same with `NDEBUG` for Abseil's containers | 13.5, 13.7, 14.1 | |

- The long waits of the first version match a rehash that loaded the key of each of 550,000 rows.
- Turning off RocksDB's per-thread performance counters cut the write-back thread from 5.8, 5.3, 5.9 to 4.2, 4.2, 4.3 us
  per create. A create stores two rows; the other three puts coalesce. Flushes add 1 us, and compaction 1.6 us by 2
  million creates. A sorted put is thus about 3.5 us, not 10 to 14.
- Transparent huge pages in jemalloc saved about 1 us per create.

With the first version, at a load average of 10: a cached get with ReadIndex took 1.7 us of lane CPU; a scan of an empty
range 5.1 us; a random get among 2 million rows just after they were written, 17.5 us on the lane plus 5.6 us on workers.

## The goal of 1 to 2 us per step is met for cached reads and missed for creates

Before the probation queue, the lane's profile was: row cache hash tables 24%, write-back B-tree 20%, RocksDB's lookup of
the absent name 16%, and a long tail. The first two are CPU cache misses. Not tried: a hash index for the active table
with sorting on the worker, a Bloom filter per write-back table, and one allocation per cached row instead of three.
