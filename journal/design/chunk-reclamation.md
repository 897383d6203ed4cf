# Reclaiming space while faults continue

## Problem

In [the promise check on separate machines](../reviews/promise-check.md), disks filled after 400 s with a fault every 6 to 8 s. Every stage between an
unlink and a removed segment began with a wait, and a leader change or a restart began that wait again. The tests had one fault and then a quiet cluster.

| Stage | What it needed without a fault | Now |
|---|---|---|
| A cycle of orphans | One leader of the file's shard until every session had reported or expired, up to 70 s | The cycle is logged |
| The reports | One leader of each home shard until all sessions that were dead at its election had expired | The file's shard keeps the set of sessions that it awaits |
| The expiry of a dead session | Two terms of 11 s | [One of 3 s](sessions.md#expiry-across-leader-changes) |
| Repeating a lost hint, and erasing its row | Terms of 20 s and 40 s | 2 s for either |
| Checking the chunks from before a restart | 30 s of uptime | 1 s |
| Flushing deletions and removing segments | 15 s of uptime | 3 s |

Faults also make dead sessions when no client dies: a resent creation can reach another home shard, and the unused session waits for its expiry.
That remains, and costs as much as a dead client.

## Measurements

The peak of garbage, in seconds of the load's writes, in 20 simulated minutes. Five nodes with the default periods and a slowed sweep, four frames
per second over 240 old ones, one seed. About 1,200 means that nothing was freed. `ReclamationTest` is a shorter form of two rows.

| Faults | 54a4993 | 85a83a6 |
|---|---|---|
| None | 40 | 39 |
| One node stays down | 35 | 36 |
| The next node is cut off every 4 s | 56 | 49 |
| The next node loses power every 4 s | 100 | 45 |
| All nodes lose power every 8 s | 1,151 | 47 |
| A client dies every 7 s | 159 | 156 |
| A client dies and a node is cut off every 7 s | 1,209 | 219 |
| A client dies and all nodes lose power every 8 s | 1,151 | 273 |
| A client dies and a node loses power every 4 s | 1,214 | 352 |

The logged cycle alone took the seventh row to 221, with 40 old frames. In the fifth it only moved the garbage to the next stage. There, the early
first compaction then gave 104, the early audit nothing, and both 48. The earlier check after a restart was in all three runs, and was not measured by itself.

Real processes on a busy machine: five nodes, 5 MiB/s over 64 MiB of frames, and every 7 s a kill of one node, a kill of all, or a pause. The figures are
MiB of segments per copy beyond the frames, from one run each. No run had an error, and `fsck` was clean.

| | After 143 s | 283 s | 563 s | 843 s | Peak |
|---|---|---|---|---|---|
| Before | 163 | 314 | | | 542 |
| After | 124 | 113 | | | 139 |
| Before, with a client killed every 21 s | 642 | 1,348 | 2,774 | 4,225 | 4,509, at the end |
| After | 610 | 832 | 1,154 | 947 | 1,276 |

## Options that were not built

| Option | Why not |
|---|---|
| A cycle number in each orphan's row | Older releases cannot decode the row, and a second row would cost every publish a write. A page of 1,024 inode numbers is one row. |
| The home shard logs reports | Their size follows the open files of 9,500 clients. The awaited sessions are at most 64 intervals per home shard. |
| Overlapping cycles | They would halve the 156 s, which is already a bound. |
| Ignoring a silent session for files unlinked after its last report | It may reach gateways but not its home shard, and an open logs nothing. |

## What failed

- **The simulation was bounded, and real processes still freed nothing.** A kill there causes an election, a move to spread the load and a
  return to the preferred node, so few terms lasted 11 s. `reelfs sessions` showed the dead sessions idle for 58 to 62 s, for minutes.
- **The next run freed space once in 420 s.** The cycle's row had a term, like the expiry clock, because a leader of an older release does not log
  that it retained an inode for an NFS open. But a leader that dies right after its election writes nothing either: 1 of 42 inherited
  cycles and 7 of 206 expiry clocks were discarded. A new leader now asks every home shard once for the logged opens, which needs no term and less code.
  The expiry clock keeps the rule, since only the term shows that an older release may have acknowledged a contact. That is probably why the real peak is 255 s.

## The audit

It used the request of `fsck`, which reads and checksums every copy that still exists, 128 MiB within a timeout of 2 s. It then waited a period for the
deletion to become durable. A new request looks only at the index, and names the chunks that are stored or whose deletion is not flushed.

## Abandoned writes

A restart checked the newest 65,536 chunks, which at 19,000 small chunks per second is under 4 s of the 30 s that a chunk waits. Older abandoned
writes waited for the sweep. A segment now has a row until all of its chunks have a verdict. The same row covers an overflow of the list in memory.
A relocated chunk counts as new, so no state passes between segments. Reading every segment's headers instead of keeping the list would cost a
seek per batch.

## Removing a segment delays the log

As [with RocksDB's tables](../performance/metadata-cpu-and-tail.md). A separate program removed four files of 256 MiB beside a 4 KiB overwrite with `fdatasync`, on a
quiet machine with ext4 and `discard`. Six alternating runs, in ms:

| Removal | The slowest sync of each run | The fifth slowest | p99 | Duration, s |
|---|---|---|---|---|
| None | 3.0; 1.1; 1.4; 2.8; 0.5; 0.8 | 0.4 to 1.3 | 0.2 to 0.3 | |
| `unlink` | 32; 15; 9.8; 15; 25; 34 | 5.3 to 11 | 0.2 to 0.4 | 0.2 |
| **Steps of 2 MiB, 2 ms apart** | 4.5; 3.1; 3.7; 7.7; 3.5; 6.5 | 1.2 to 2.6 | 0.7 to 1.0 | 1.4 |
| Steps of 8 MiB, 8 ms apart | 10; 9.4; 16; 5.0; 6.7; 19 | 2.5 to 4.0 | 0.4 to 1.2 | 1.3 |

Steps trade a few long waits for many short ones. They free about 730 MiB/s, which a fast disk can exceed, so a pass removes the rest whole after 10 s, and at
once if space is short. A read that fails looks its chunk up again, since the file can now shrink under it. The effect on a publish was not measured.

## A test that passed without the audit

`SpaceReturnsWithoutTheSweepAfterPowerCutsLoseHintsAndDeletions` left no garbage with the audit turned off. The first guess was the last
segment, which a restart checks again, but smaller segments alone changed nothing. The index had never been flushed, so recovery replayed
every chunk as new. The test now flushes it before the truncations, and `GarbageStaysWithoutTheAudit` is its control.
