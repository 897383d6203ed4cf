# A delayed NFS create gave `ESTALE`, or created its file twice

**Found by** the independent retest of NFS (`O_EXCL`), and a later independent test of clients (the second creation).

**Cause.** OPEN creates the file, and then logs the open at the client's home shard. If its node failed in between and another client removed the file, only a delay of 5 s kept the inode.

**Fix.** From feature version 3, the inode has the id of the request that logs the open. Before it is reclaimed, the home shard must confirm that this request has run and the file is closed, or that the client has ended.

**Tests.** `NfsRecordedOutcome.DelayedExclusiveCreateHoldsItsRemovedFileUntilClose` and `AbandonedCreateHoldsItsRemovedFileUntilTheClientExpires` failed without the fix. The script passes: 0 of 7,360 files.

**Cost** (not measured). About 20 bytes in each inode that NFS creates, and one call per home shard for each 256 of them that are reclaimed.
