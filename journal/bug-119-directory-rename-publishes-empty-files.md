# A directory's rename published its open files as empty

**Found by** the independent test of suspected bugs, find 30.

**Symptom.** 40 of 40 open files were empty at the new path.

**Cause.** It committed only write-backs.

**Fix.** It commits the buffered writes of all files. For those last seen below the directory it also commits mapped stores, and returns their losses.

**Test.** `MountLostWriteTest.DirectoryRenameCommitsItsOpenFiles` failed before the fix. The report's script passes.

**Cost.** It waits for every file of the mount with buffered writes, also if that file's shard is unavailable. [A later fix](bug-new-directory-rename-waits.md) removed that.

**Still open.** It does not return the loss of a closed file whose inode the kernel has evicted.
