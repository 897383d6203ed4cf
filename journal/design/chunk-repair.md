# Chunk replication, repair and collection

## Problem

Copies go missing through majority writes, old or empty disks, damage and membership changes. Members
also differ harmlessly: writes are in progress, and each member deletes garbage at its own time.
Repair must tell these apart, and `status` must not call a group healthy too early.

## Options

These were compared by reasoning; only the third was built.

1. Writers record the copies that they owe. The record dies with the writer, and misses old disks.
2. Members copy the union of their chunks, with tombstones for deletions. An old disk outlives any
   tombstone lifetime and brings garbage back.
3. **Each member pulls what it lacks, and asks the chunk's shard first.** Digests (256 buckets per
   group) make an equal group cost one call per peer every 30 s. Referenced chunks are copied,
   unreferenced ones cause a garbage hint to their holder, and undecided ones are left for a later
   round. If the shard does not answer, the chunk is copied and later checked as a new write.

`status` runs the same comparison without copying, so there is no cached flag that could be stale.

## Details that matter

- Repair and the sweep query without fencing. They see writes in progress, and raising the write epoch
  would force those to be rewritten.
- A damaged copy is replaced, never deleted: another block of it may be the last intact one.
- After a majority has a chunk, the writer waits 200 ms, or as long as the majority took, and then
  uses another group. In the simulation the longest write stays below 250 ms when a node is killed,
  paused, loses power or has a stalled disk, with 3 and with 5 nodes.
- A full member is not treated like a dead one: its copy could never be repaired, so a cluster in
  which every group has a full member returns `ENOSPC`.

## What failed

- `status` reported healthy members as incomplete after a peer's reboot, because their idle
  connections failed at first use. Comparisons now retry the first call once.
- A former member stopped its handover at the first unreachable member, although it could hold the only
  reachable copy. It now serves the reachable members, and keeps its copy until all have one.
- Readers and the comparison ignored a leaving member. Simulation seed 105606 (one in 10,000) wrote a chunk to a majority
  during a partition, moved the group off one holder and wiped the other; a read returned EIO although the copy existed.
  The controller could also have declared such a move finished. Both now include leaving members.

## Garbage whose hints are lost

Hints and the list of new chunks are in memory, and a deletion was not durable until the index was
flushed for another reason. After a power cut, garbage waited for the sweep: 2,000 chunks per second,
or three hours for a disk of 20 TB. A sweep of 3 PB in two minutes would be 75 million queries per
second, so the cost has to follow the changes instead of the stored data:

- A release writes a row in the same step. Every 20 s the leader asks the members about the rows'
  chunks, repeats the hint for those that exist, and erases a row one period after its chunk is gone.
  Chunk servers flush deletions within 15 s. That is one row and three index lookups per deleted chunk.
- A node treats its newest 65,536 chunks as new when it starts.

A request that deletes and acknowledges would save the lookups, but nodes of 0.1.0 do not know it; the
audit uses only requests that they have. Tests cut all power 0, 18, 30 and 45 s after a truncation and
right after 600 abandoned writes, with the sweep slowed to one chunk per second. Both mechanisms were
[replaced](chunk-reclamation.md#the-audit) when they failed under repeated faults.

## The repair throttle

`scripts/measure-repair` showed that the fixed 256 MiB/s missed the goal of a publish p99 that rises by
less than half. A publish waits behind the batch in flight, so a lower average rate with the same 4 MiB
batches would not help a p99. While clients write to a node, a batch is now 512 KiB, or one chunk, and is
followed by a pause of twice its duration. The pause follows a slow disk or network without a setting.

One machine with one disk and other load, `render` at 100 tasks/s, in the order of the runs. The p99 is the
median of the p99s of single seconds. No run had an error.

| Throttle | Nodes | Lost, MiB | Seconds | p99 before, ms | p99 during repair, ms |
|---|---|---|---|---|---|
| Fixed, at 150 tasks/s | 4 | 2,146 | 13.2 | 21 | 66 |
| Fixed | 4 | 1,567 | 11.7 | 24 | 48 |
| Yielding | 4 | 1,614 | 27.1 | 31 | 30 |
| Fixed | 4 | 1,147 | 17.2 | 48 | 87 |
| Yielding | 4 | 1,145 | 24.6 | 25 | 34 |
| Fixed | 4 | 1,128 | 11.3 | 16 | 30 |
| Yielding | 4 | 1,173 | 19.9 | 17 | 19 |
| Yielding | 6 | 1,341 | 18.6 | 21 | 22 |
| Yielding | 12 | 987 | 13.8 | 19 | 21 |

The price is a repair of about twice the time under load. Single seconds still reach 91 ms. With so little
data much of the time is the controller's: two moves per node in rounds of about 3 s.
