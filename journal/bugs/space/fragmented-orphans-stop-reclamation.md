# Very fragmented files stopped a shard's reclamation

**Found by** [reading](../../reviews/storage-leads.md), and then shown in the simulation. It was not run on real processes.

**Symptom.** Four files of a snapshot, with 440,000 extents in total, were removed. The shard then freed no removed file, also after the snapshot's deletion.

**Cause.** The copies of their block rows exceeded the 12 MiB of a step, and that error ended the reclaimer's task.
Writes wait at 1,024 extents per block, but holes did not, and a full cluster cannot compact.

**Fix.** The reclaimer leaves such a batch for a later cycle. A hole that splits an extent of a block at that limit needs available space.

**Test.** `FragmentedOrphanTest.HistoryThatExceedsAStepDoesNotStopTheReclamation` and `FullDiskTest.HolesDoNotExceedTheExtentLimitOfABlock` failed without the fixes.
The first fragments its files with writes, and disables the limit for that.

**Cost.** Such a hole gets `ENOSPC` in a full cluster. The four files of an oversized batch may keep their space until the snapshot is deleted.
