# After `fsetxattr`, new NFS opens read old content

**Found by** the independent test of NFS, find 14.

**Cause.** Linux adopts a higher `change_info4.after` without discarding the pages of a regular file (`nfs4_update_changeattr_locked`). The value included the write of another client.

**Fix.** SETXATTR and REMOVEXATTR report a non-atomic change from 0 to 1, which Linux does not adopt. Its next GETATTR finds the change.

**Test.** `NfsOpen.ExtendedAttributeChangeDoesNotReportTheCounterOfARemoteWrite` failed without the fix. The script passes.

**Cost.** The client reads a file again after it has changed an extended attribute.
