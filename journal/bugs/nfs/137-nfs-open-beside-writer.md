# An NFS open misses a closed write while the file is open for writing (open)

**Found by** the independent test of suspected bugs, find 10.

**Why no server can fix it.** The OPEN returns the new change attribute. `nfs_update_inode` of Linux 6.1 adopts it, and a new size, but discards the pages only if `nfs_file_has_buffered_writers` is false.
A new file handle per version would make a new inode, but then the locks and pages of one machine would no longer be shared. A lock or `O_DIRECT` avoids it.

**Test.** `NfsMountTest.KnownIssuesOfTheLinuxClient` expects the failure.

**NFS-Ganesha 4.3** with Linux 6.1 returns the old bytes too. The source is fs/nfs/inode.c:2156 and :2212.
