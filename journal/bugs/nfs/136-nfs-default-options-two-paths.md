# With the default NFS options, a moved shot is at two paths (open)

**Found by** the independent test of histories, K3.

**Why no server can fix it.** In Linux 6.1, `nfs_check_verifier` accepts a cached name without any request until the attributes of its directory time out. The timeout is a mount option.
The client has no directory delegations, so no callback invalidates a name. `lookupcache=none` avoids it, and `export add` prints that option.

**Test.** `NfsMountTest.KnownIssuesOfTheLinuxClient` expects the failure.

**NFS-Ganesha 4.3** with Linux 6.1 shows both paths too. The source is fs/nfs/dir.c:1498-1517.
