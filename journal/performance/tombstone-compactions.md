# Compaction under creates and deletions

**Question.** Does the publish p99 stay within 1.5 times its start during a long run of creates and deletions, and what does compaction cost? At full size it used 0.1 to 0.9 of a node's 8 cores.

## On three nodes

10 million files (500 MiB per node), 256 MiB of memory per node, tmpfs, `peak --rate 12000 --publish-rate 100 --delete-after 30`. One run of 270 s, at a load average of about 80.

| Threads | Lanes | Compaction | Log | Row reads | Row writes | Flushes |
|---|---|---|---|---|---|---|
| CPU time of three nodes, s | 352 | 115 | 28 | 13 | 8 | 7 |

The median of the per-second p99 of all calls was 18 ms in the first 30 s and 35 in the last. The machine's other load may explain that. `vzeroupper` already follows ISA-L's calls.
A first run, at 16,000 calls/s from only 600 sessions, fell behind; compaction took 56% of a profile of 40 s.

**More than half of the compaction is caused by tombstones.** A table file is marked when 12,288 of 16,384 consecutive rows are tombstones. One such compaction rewrote 507 MiB, the whole store, in 16.6 s, to drop 1% of its rows.
A tombstone is dropped only where no lower file's key range covers it. The files of the last level span several tables and shards, so that is at the last level, even if the row never got there. Each shard has a few ranges with deletions, so nearly every file has one.

The publish p99 on a quiet machine was not measured.

A lookup of a random path's component cost about 110 us of server CPU time, at a load average of 110. The profile is flat: RocksDB's `Get` 23%, the kernel 20%, and the exceptions of cache misses about 5%.

## Options

A separate program used RocksDB with the store's options, and every size and rate divided by 32: 40 shards, 94 million files, then 4,200 creates and deletions per second. The cells are millions of rows that compactions read. One run each.

| Option | Loading | Ten minutes, and the next ten | Tombstones at the end, thousands | Table files |
|---|---|---|---|---|
| Unchanged | 64 | 24; 35 | 13 | 96 |
| A window eight times as large | 64 | 5; 26 | 130 after ten minutes, then 18 | 82 |
| No window; only files that are half tombstones | 64 | 6; 10 | 191 | 66 |
| Files of the last level end with each table | 49 | 6; 5 | 2 | 2,543 |
| Those of the last two levels | 45 | 4; 3 | 24 | 2,626 |

24 million rows, times 32, at 0.8 us each, are one core, which matches the run at full size.

**Nothing was changed.** Without the window, listings and the scan of the orphans would pass ten times as many tombstones; that cost was not measured.
Cutting files at tables is the promising option, with a fifth of the work and no more tombstones. But appended rows then overlap no older file, so small files are never merged, and each takes a descriptor.
It needs a step that merges neighbouring small files, and the tests of full disks.
A lower priority for compaction was not tried: a thread without privileges cannot raise it again when the backlog grows, and the nodes at full size were half idle.

## Other findings of the first run at full size

On 12 local nodes, `bench fill` with 1,500 sessions left 231 to 242 MiB of file data on each node, with all nodes as seeds and then only node 0. So the fourfold share of the root's leader did not reproduce.
The map stayed at version 2 through those 600,000 files. That does not test the balancer with large shards or [nearly full disks](../design/log-size.md#the-other-findings-of-that-run).
