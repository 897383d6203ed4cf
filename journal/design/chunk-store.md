# Chunk store: segments, index and the write path

Batches are now 4 MiB and go through the page cache; [the speed of file data](../performance/file-data-speed.md) has the later measurements.

## Problem

A node holds tens of TB in chunks of 1 byte to 1 MiB. A write must be durable when answered, the
index cannot live in memory, a restart must not read the data, and the metadata log shares the disk.

## Choice

- Chunks are appended in batches to 256 MiB segments. Three writers each own a segment and do one
  write and one `fdatasync` per batch of about 2 MiB. Since a batch starts after its predecessor is
  durable, recovery verifies the data of only the last batch of a segment.
- The index is in the node's key-value store. That store has no write-ahead log, so the batch headers
  serve as one: each segment's indexed size is stored atomically with the locations.
- Batches of 512 KiB and more use `O_DIRECT` for their whole pages.

## Measurements

Every run below was on the development machine while compilers saturated it (load average 25 to 100
on 32 cores), and other processes used the disk. The CPU figures are usable; rates and latencies only
give a direction. A 4 KiB `fdatasync` had a median of 2.8 ms without any chunk load, against 0.2 ms
on the quiet machine, so **the effect on the metadata log is not established**.

Plain appends of 2 MiB with `fdatasync`, three threads, three alternating runs:

| Method | MiB/s | CPU, us per MiB |
|---|---|---|
| Page cache | 222, 360, 395 | 5,305, 2,870, 2,887 |
| Page cache, after `fallocate` | 372, 535, 468 | 2,604, 1,996, 2,201 |
| `O_DIRECT`, with a copy to an aligned buffer | 559, 638, 599 | 552, 576, 579 |

The store with RocksDB, 32 outstanding chunks of 1 MiB, three alternating runs at a load of about 100.
"Log" is a concurrent 4 KiB overwrite with `fdatasync`:

| Writers x batch | Write MiB/s | CPU, us per chunk | Log p99, ms | Immediate read-back, MiB/s |
|---|---|---|---|---|
| 3 x 2 MiB, page cache | 200, 317, 438 | 5,987, 2,970, 1,885 | 14, 12, 17 | 1,084, 1,279, 1,248 |
| 3 x 2 MiB, `O_DIRECT` (default) | 568, 490, 483 | 913, 1,016, 1,085 | 16, 21, 18 | 364, 733, 921 |
| 4 x 4 MiB, `O_DIRECT` | 675, 655, 703 | 728, 735, 825 | 27, 27, 26 | 425, 747, 939 |

Single runs through the page cache at a load of about 25, when `dd oflag=direct` gave 766 MiB/s:

| Writers x batch | Write MiB/s | Log p99, ms |
|---|---|---|
| 1 x 2 MiB | 171 | 10.5 |
| 3 x 2 MiB | 637 | 7.5 |
| 4 x 4 MiB | 1,025 | 10.6 |
| 8 x 4 MiB | 1,516 | 17.0 |

With 256 outstanding writes the store took 19,000 chunks/s of 16 KiB and 38,000/s of 100 bytes.
Recovery without an index flush took 17 to 123 ms after 2 s of 1 MiB chunks, and 1.0 s after 76,000
tiny ones.

## Trade-offs and wrong guesses

- The first version used the page cache, on the guess that the copy is cheap. It cost two to six
  times the CPU. The price of `O_DIRECT` is that the first read of a large chunk goes to the disk. Three
  copies are written and at most one is read soon, so the writes win. `uncached_batch_bytes` switches.
- More unsynced bytes raise the write rate and the log's latency together. The default favors the log,
  because the publish latency is the main figure. Tune `writer_count` and `batch_bytes` on a quiet
  machine.
- Live bytes include a header allowance. Otherwise a segment of tiny chunks would always look sparse.
