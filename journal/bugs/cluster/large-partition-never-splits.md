# A partition above 32,768 entries never split

**Found by** reading `PartitionManager`.

**Symptom.** Load on the names of one such partition stayed on its shard.

**Cause.** A split was one transaction that scans the whole partition under its lock, so its size was bounded.

**Fix.** `IncrementalSplit` first reads the partition in pages of 2,048 entries without a lock. Each page becomes a slice, whose count every later change updates. It then moves one slice per transaction, from the top of the range.
A receiver's first slice creates its partition, and the others extend that downward. Each scan must find exactly the counted entries, so a truncated one still cannot make files unreachable, as happened before 0.3.0.

- The source keeps a copy of each slice for a forced recovery. Those rows are numbered, so that `rmdir` erases them without reading them. `fsck --repair` sends the names in pages.
- `fsck` recognizes a split by the starts of the partitions, no longer by their number.
- A slice has an ordinary age, and is followed by a pause of its own duration, so a long split starves neither changes nor a `chmod`.

| Option | Result |
|---|---|
| Move only the top 32,768 entries | Not built. It would have passed the test, but moves a tenth of the load of 300,000 entries, and none if the busy names are lower. |
| Copy the range in the background, and then its changes in one transaction | Not built. The staged rows would need their own rules in `fsck`, snapshots and recovery. |
| Choose slices from the uniformity of the hashes | Not built. It gives no count to compare a scan with. |

**Tests.** `LargePartitionTest.PartitionAboveFourTimesTheEntryThresholdSplitsForLoad` was the expected failure. The suite also interrupts the split and truncates its scans. `FsckSliceRepairTest` covers the copies. Random seeds force the path.

On three nodes that shared four cores, a partition of 100,000 entries split in 2.0 s while eight mounts created files in it. The longest create took 44 ms, against 13 ms afterwards, and `fsck` was clean (one run, development build).

**Cost.** One table and three fields of feature version 5. The copies take as much space as the moved entries until the directory is removed. Each slice makes the receiver ask the previous owners once more for each slot.

**Remains.** A split ends at a leader change, when its partition becomes idle and when space is short. Its last receiver then keeps a smaller range, which counts toward the 64 partitions.
The stall around the [first split](../../performance/failover-stalls.md#the-first-split) of a small directory is unchanged.
