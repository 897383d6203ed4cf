# Reopening a removed file over NFS gives `ESTALE` (open)

**Found by** the independent test of suspected bugs, find 33.

**Cause.** OPEN by handle refuses an inode without links.

**Why it is not fixed.** `nfs4_file_open` sends the same OPEN for `/proc/PID/fd/N` and for a path whose cached name is outdated. Only `ESTALE` makes the second look its name up again.
Allowing it for a client that holds the file would send the writes to a republished path into the removed inode, and lose them without an error.

**Test.** `NfsMountTest.KnownIssuesOfTheLinuxClient` expects the failure.

**NFS-Ganesha 4.3** with Linux 6.1 allows the reopening, and loses that write: with the default mount options, writing to a path that another client had republished left the file at that path unchanged.
reelfs stores the write. The source is fs/nfs/nfs4file.c:76 and :106.

**[Controls](../../reviews/linux-controls-nfs.md).** knfsd also allows the reopening and loses that write. A machine can reopen [a file that it has removed itself](nfs-fstat-of-removed-file.md).
