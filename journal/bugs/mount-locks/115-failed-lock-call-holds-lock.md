# A lock call failed and held the lock

**Found by** the independent test of suspected bugs, find 20.

**Symptom.** After `umount -l` and a remote truncation, `lockf` returned `EIO`, and another mount got `EAGAIN`.

**Cause.** The refresh of the kernel's size failed after the grant.

**Fix.** The refresh runs before the inode's next lock change, and its failure restores the owner's earlier ranges. If a downgrade cannot be undone,
the file's writable descriptors fail.

**Test.** `MountSizeOrderTest.LockCallThatCannotLowerTheSizeRestoresTheEarlierLocks` failed before the fix. The report's script passes.
