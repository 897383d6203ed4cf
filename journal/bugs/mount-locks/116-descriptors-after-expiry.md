# After an expiry the wrong descriptors failed, and open files were not held

**Found by** the independent test of mounts, find 9; the independent check of histories, find 8; and the independent test of the namespace, find 6.

**Symptom.** Descriptors without locks got `EIO`, and one that had lost its lock read old pages. An idle descriptor lost its replaced file, and its
`close` released no POSIX lock.

**Cause.** Locks were tracked by owner and inode, and a file was opened again only at its next use.

**Fix.** Locks are tracked by range and descriptor. At an expiry the mount drops the pages of failed descriptors, starts a session, and opens the
others. `close` also releases in the current session. A writable descriptor still fails if any descriptor had locked its file, because its writes may
rely on that lock.

**Test.** `OpenFileTest.OnlyFilesThatDependOnALockAreIrreplaceable`, `MountLostWriteTest.OnlyDescriptorsThatLostALockFailAfterAnExpiry`,
`NewSessionHoldsTheFileOfAnIdleDescriptor` and `CloseOfADescriptorOfAnEndedSessionReleasesNewerPosixLocks` failed or timed out before the fix. The
reports' scripts pass.

**Still open.** A failed descriptor can read the pages that another one has read since, because the kernel sends no request for them.
