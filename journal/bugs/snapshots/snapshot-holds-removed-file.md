# A snapshot keeps a file that was removed just before it (open)

**Found by** the third independent test of the core. Deleting the only snapshot that listed the file freed none of its 100 MiB.

**Cause.** By reading, the file's rows enter the history when it is reclaimed, in the epoch of the later snapshot. The purge keeps each row of a live epoch, whatever its inode's link count.

**Test.** `SnapshotTest.KnownIssueHoldsNoFileThatWasRemovedJustBeforeIt` expects the failure. No fix was tried. The space returns with the later snapshot.
