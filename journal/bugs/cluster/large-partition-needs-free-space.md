# A large partition does not split below 4 GiB of free space (open)

**Found by** reading, as the remainder of [the incremental split](large-partition-never-splits.md), and then shown in the simulation with one disk of 3 GiB.

**Symptom.** The load on a partition of over 32,768 entries stays on its shard. The leader logs `space is short`.

**Cause.** `IncrementalSplit::load_last_slice` fails while any write limit is in effect, and one metadata disk with under 4 GiB available limits every shard.

**Not fixed.** Deleting that condition was not tried. A split stores each moved entry on its receiver, and keeps a copy on its source until the directory is removed.
It would have to wait for the write credit of both shards, and to stop above the margin of each of their disks. A mistake there fills a disk, whereas the bug costs only throughput.

**Test.** `KnownIssuePartitionSplitsWithThreeGibibytesAvailable`.
