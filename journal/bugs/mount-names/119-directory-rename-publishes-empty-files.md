# A directory's rename published its open files as empty

**Found by** the independent test of suspected bugs, find 30.

**Symptom.** 40 of 40 open files were empty at the new path.

**Cause.** It committed only write-backs.

**Fix.** It commits the buffered writes of all files. For those last seen below the directory it also commits mapped stores, and returns their losses.

**Test.** `MountLostWriteTest.DirectoryRenameCommitsItsOpenFiles` failed before the fix. The report's script passes.

**Cost.** It waits for every file of the mount with buffered writes, also if that file's shard is unavailable. [A later fix](directory-rename-waits.md) removed that.

It did not return the loss of an evicted file until [a later fix](directory-rename-misses-loss.md).

## Files that another client has moved or linked

The rename now checks the last known path of each other open file with uncommitted or lost data, and commits those that have moved or have several links.
A search of the renamed tree runs beside that after 0.1 s, so an unrelated shard cannot block it. The cost is one leased lookup per component of those paths.
`DirectoryRenameCommitsOpenFilesThatAnotherMountMovedThere` failed before the fix.

Reading showed a second omission. The mount's own lookup for a size refresh recorded the root as the file's parent, so its mapped stores were not collected.
`DirectoryRenameCommitsTheStoresOfAFileWhoseSizeWasRefreshed` failed before the fix.

The second independent test of clients found that a lost write of a file that had been moved away still failed the rename (find 9). The mount now checks its path, and searches
the tree if that has changed. It does the same for closed files that the kernel has cached. `LostStoreFailsADirectoryRenameOnlyWhileItsFileHasALink` and
`LostStoreOfAClosedFileFailsTheRenameOfItsNewDirectory` failed before. The scripts of that find and of find 8, a second link, pass.
