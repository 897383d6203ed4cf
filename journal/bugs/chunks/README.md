# Bugs of chunks, disks and rebuilds

**Invariants.** A copy is given up only after its successor is known to have the data. Health counts verified copies, not members.

**Rejected.** [Comparing a handover with a majority](006-handover-forgets-last-copy.md) never ends after two losses, and counts an emptied disk.

- [A handover forgot the disk with the last copies](006-handover-forgets-last-copy.md)
- [Staggered disk failures stopped a rebuild for ever](007-staggered-failures-stop-rebuild.md)
- [A hung data disk was never rebuilt](008-hung-disk-not-rebuilt.md)
- [`safe-to-stop` approved draining disks that were still needed](016-safe-to-stop-draining-disk.md)
- [A disk that died of read errors became active and was refilled](017-dead-disk-refilled.md)
- [One damaged batch header discarded the rest of its segment, or closed the disk](018-damaged-batch-header.md)
- [One broken link stopped the rebuild of dead nodes](019-broken-link-stops-rebuild.md)
- [`status` was healthy while one rack held too much](020-healthy-with-stacked-data.md)
- [A drain counted a dead node](041-drain-counts-dead-node.md)
- [`status` and `safe-to-stop` counted copies whose segment files were gone](042-missing-segment-files.md)
- [A restart forgot the damage that reads had found](043-restart-forgets-damage.md)
- [A finite burst of frames on slow disks was never stored](066-write-backlog.md)
- [Writes that waited in a gateway got a stale epoch](067-stale-epochs.md)
- [A rebuild onto a hung disk never ended (chunk groups)](079-drained-hung-disk.md)
- [After a loss beyond the redundancy, reads hung and the cluster never became healthy](083-lost-group-never-ends.md)
- [An absent data disk beside a full one stopped all writes](absent-disk-stops-writes.md)
- [A closed disk's late write damaged the reopened disk](closed-disk-late-write.md)
- [`status` blamed a data disk for a corrupt index](corrupt-index-not-reported.md)
- [A drain gave up a last copy in an unread range](drain-loses-unread-range.md)
- [`status` said `healthy` just after a data disk was unmounted](healthy-after-unmount.md)
- [The replacement of a hung data disk was never opened](hung-disk-replacement.md)
- [A hung data disk that nobody used counted as healthy](hung-idle-disk.md)
- [One write error of the chunk index disabled all data disks of a node](index-write-error.md)
- [A paused drain left little space for writes](paused-drain-refuses-writes.md)
- [Transient read errors at startup deleted intact chunks](read-errors-discard-segments.md)
- [Rebuilds skipped uncommitted chunks](rebuild-skips-uncommitted-chunks.md)
- [A rebuilt index preferred a damaged duplicate](rebuilt-index-prefers-damaged-copy.md)
- [Returning disks copy the chunks of failed writes](returned-disks-copy-abandoned-chunks.md)
- [`safe-to-stop` accepted an active disk with the last copy](safe-to-stop-accepts-last-copy.md)
- [A readable stripe with damage in many fragments was never repaired](stripe-with-scattered-damage.md)
- [`fsync` succeeded for data that only forgotten disks had](audit-omits-uncommitted-chunks.md)
- [A disk confirmed a copy whose deletion it had queued](confirmed-copy-is-deleted.md)
