# A descriptor in a deleted snapshot read another snapshot's bytes

**Found by** the independent test of snapshots, find 4. A snapshot outlived 2,045 others and was deleted during a read. The read continued in the next snapshot.

**Cause.** An inode number has an 11-bit tag for its snapshot. Tags were assigned round-robin, so that of a long-lived snapshot could be reused at once.

**Fix.** From feature version 3 the catalog lists the released tags, and the one that has been unused longest is assigned. At least 1,022 other snapshots are created
between a deletion and the reuse of its tag, and about 2,000 if few are kept. The NFS handles of snapshots from that version on also have the epoch, which is never reused.

**Test.** `SnapshotCoordinatorTest.ReusesTheTagOfALongLivedSnapshotAfterAllOthers` and `NfsSnapshotHandle.StaysStaleWhenALaterSnapshotReusesItsTag`, which failed without the fix.

**Cost.** Up to 4 KiB in the cluster map.

**Mounts.** A descriptor that was kept for all that time still named the later snapshot. A mount now asks the inode's shard for the tag's epoch before it creates or uses a node in a snapshot.
When the epoch has changed, the earlier nodes of that tag stay stale, and lookups create new ones. An answer is used for 100 ms, in which 1,022 snapshots cannot be created.
That costs one read per 100 ms and snapshot in use. `SnapshotEpochsTest` failed while the servers refused the request.
`MountSnapshotTagTest.DescriptorDoesNotReadALaterSnapshot` reuses a tag on real mounts, and fails without the mount's two calls of `SnapshotEpochs`.

**Limits.** Mounts of earlier releases do not ask. A single request that is delayed between the check and its execution for 1,022 snapshots is not covered.

**Later: delayed requests** (K107). From feature version 5, a request carries the epoch that its client last saw for the tag, and each resend keeps it. The gateway refuses another epoch.
`NodesOfADeletedSnapshotStayStaleWhenItsTagIsReused` failed at its new assertion without that. A gateway that is paused between its check and the shard for 1,022 snapshots is still not covered.
