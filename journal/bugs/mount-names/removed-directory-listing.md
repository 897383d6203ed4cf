# The listing of a removed directory gave `ESTALE`

**Found by** the independent retest of the mount's names, find 5.

**Symptom.** An open directory was empty for 5 s after a remote `rmdir`, and then stale.

**Cause.** The fix of bug 15 required a link count of 0, which a reclaimed inode does not have.

**Fix.** A directory outside a snapshot also counts as removed if its shard lacks the inode and its name is gone. The refusals of an export have the same
error code, and are recognized by their message, which a shard's error lacks.

**Test.** `MountListingTest.RemovedDirectoryIsEmptyAfterItIsReclaimed` failed before the fix. `MountExportTest.DirectoryThatLeftTheExportIsStaleAndNotEmpty`
checks the other outcome. The script passes.
