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

## Known cost

Hints and the list of new chunks are in memory. Garbage whose hints all members miss waits for the
sweep, which checks 2,000 chunks per second and pauses for 10 minutes between passes.
