# An NFS rename over an open file is not atomic, and a failed one deletes it (open)

**Found by** the second independent test of clients, find 4.

**Why no server can fix it.** `nfs_rename` of Linux 6.1 first renames a busy destination to `.nfsXXXX` in a request of its own, does not undo that after an error, and removes that name at the last close.
It ignores OPEN4_RESULT_PRESERVE_UNLINKED there. A server could keep the old name after such a RENAME, but clients that do not know the flag send the same request for the `unlink` of an open file, which would then remove nothing.

**Test.** `NfsMountTest.KnownIssuesOfTheLinuxClient` expects the failure. docs/nfs.md states it.
