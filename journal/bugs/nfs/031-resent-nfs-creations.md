# Resent NFS `mkdir`, `setxattr` and exclusive creates ran twice

**Found by** the independent tests of NFS, finds 6 and 7, and of suspected bugs, find 35.

**Cause.** A read before or after the recorded mutation failed because the inode was gone, and Linux repeated the system call.

**Fix.** GETATTR after a mutation falls back to the attributes of its reply. SETXATTR reads nothing. An exclusive OPEN that has created its file succeeds even if that was reclaimed.
If the initial owner or size of a new inode is refused, the creation succeeds and omits them from its set attributes.

**Tests.** `NfsRecordedOutcome.ResentChangesOfADirectorySucceedAfterItsRemoval` and `ResentCreateSucceedsAfterItsFileWasReclaimed` failed without the fix. The three scripts pass.

A file that was reclaimed before the reply is the subject of [another entry](delayed-nfs-create.md).
