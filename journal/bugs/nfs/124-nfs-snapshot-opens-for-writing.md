# A file of a snapshot opened for writing over NFS

**Found by** the independent tests of NFS, find 17, and of snapshots, find 7.

**Cause.** OPEN and ACCESS checked only the export. **Fix.** That check treats the inodes of snapshots as read-only.

**Test.** `NfsOpen.FileOfASnapshotIsReadOnly` failed without the fix. The script passes.
