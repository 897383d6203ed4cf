# An NFS lock holder sees the size from before a truncation (partly fixed)

**Found by** the independent test of histories, find 11.

**Cause.** The LOCK compound of Linux 6.1 has no GETATTR (`nfs4_xdr_enc_lock`), and `do_setlk` only marks the attributes invalid. A write of a whole page sends nothing.
From then on `nfs_update_inode` ignores a smaller size while `nfs_have_writebacks` is true. No reply lies in between. An `fstat` after the lock avoids it.

**Fix.** We had concluded that no server can fix it, which was wrong. An exclusive lock on the whole file now [makes Linux read the size first](nfs-lock-holder-zeroes-page.md).

**Test.** `NfsMountTest.KnownIssuesOfTheLinuxClient` checks that, and expects the failure for the lock of a range.

**NFS-Ganesha 4.3** with Linux 6.1 returns 20,000 instead of 10,000 too. The source is fs/nfs/file.c:787 and inode.c:2209.
