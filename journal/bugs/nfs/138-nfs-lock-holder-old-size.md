# An NFS lock holder sees the size from before a truncation (open)

**Found by** the independent test of histories, find 11.

**Why no server can fix it.** The LOCK compound of Linux 6.1 has no GETATTR (`nfs4_xdr_enc_lock`), and `do_setlk` only marks the attributes invalid. A write of a whole page sends nothing.
From then on `nfs_update_inode` ignores a smaller size while `nfs_have_writebacks` is true. No reply lies in between. An `fstat` after the lock avoids it.

**Test.** `NfsMountTest.KnownIssuesOfTheLinuxClient` expects the failure.

**NFS-Ganesha 4.3** with Linux 6.1 returns 20,000 instead of 10,000 too. The source is fs/nfs/file.c:787 and inode.c:2209.
