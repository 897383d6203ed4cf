# After `recover`, a split directory blocked its callers

**Found by** the independent test of the operator's tools, find 14. Listings blocked for ever while `status` was healthy, and `fsck --repair` did not help.

**Cause.** The recovery discarded a split on some of its shards. The layout named a shard without the partition. Its `kWrongShard`, or its missing counters,
were taken for a concurrent split or removal, and retried without end.

**Fix.** If a confirmed read of the partition fails between two reads of a layout that assigns it, the caller gets `EIO`. That covers lookups, listings, changes, `stat` and `rmdir`.
`fsck --repair` makes the partitions agree with the layout: it creates missing ones, removes unlisted ones, and corrects ranges. It then reconnects their entries, or moves
files whose names are lost to `/lost+found`.

**Tests.** `FsckRepairTest.MissingPartitionGivesAnErrorUntilItIsCreatedAgain`, `RemovesAPartitionThatTheLayoutLacks` and `ShrinksAPartitionThatOverlapsTheNextOne`, which failed without the fix.

**The half-moved directory** of find 11 needed no change here. Its script blocked 4 of 72 calls with the released build, and none with this one, also before the fix above.
A variant that opens and lists both names passed too. Which earlier change of the mount ended the hang was not traced. `MountDamagedTreeTest.DirectoryWithTwoNamesBlocksNoCaller` creates that damage; its `stat` blocked with the released build.

**Remains.** Before feature version 3, lookups and listings still wait for the repair, because earlier releases do not confirm a `kWrongShard`.
