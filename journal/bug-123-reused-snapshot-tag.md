# A descriptor in a deleted snapshot read another snapshot's bytes

**Found by** the independent test of snapshots, find 4. A snapshot outlived 2,045 others and was deleted during a read. The read continued in the next snapshot.

**Cause.** An inode number has an 11-bit tag for its snapshot. Tags were assigned round-robin, so that of a long-lived snapshot could be reused at once.

**Fix.** From feature version 3 the catalog lists the released tags, and the one that has been unused longest is assigned. At least 1,022 other snapshots are created
between a deletion and the reuse of its tag, and about 2,000 if few are kept. The NFS handles of snapshots from that version on also have the epoch, which is never reused.

**Test.** `SnapshotCoordinatorTest.ReusesTheTagOfALongLivedSnapshotAfterAllOthers` and `NfsSnapshotHandle.StaysStaleWhenALaterSnapshotReusesItsTag`, which failed without the fix.

**Cost.** Up to 4 KiB in the cluster map.

**Remains.** This is a partial fix. A descriptor or working directory on a mount that is kept for all that time, six weeks or more with an hourly schedule,
then names the later snapshot (`KnownIssueInodeOfADeletedSnapshotStaysStale`; also seen on a real mount).
The fix that is left to try is to add the epoch to the requests of mounts.
