# Reopening a removed file over NFS gives `ESTALE` (open)

**Found by** the independent test of suspected bugs, find 33.

**Cause.** OPEN by handle refuses an inode without links.

**Why it is not fixed.** `nfs4_file_open` sends the same OPEN for `/proc/PID/fd/N` and for a path whose cached name is outdated. Only `ESTALE` makes the second look its name up again.
Allowing it for a client that holds the file would send the writes to a republished path into the removed inode, and lose them without an error.

**Test.** `NfsMountTest.KnownIssuesOfTheLinuxClient` expects the failure.
