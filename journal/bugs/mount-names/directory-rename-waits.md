# A directory's rename waited for unrelated files

**Found by** the independent retest of the mount's names, find 1.

**Symptom.** It took 10 s beside an upload, and did not return while an unrelated file's shard had no quorum.

**Cause.** The fix of bug 119 committed the buffered writes of all files.

**Fix.** It commits those of the files that may be below the directory. That includes every file whose path the node table does not know for certain: one
with several links, with an alias or a forgotten ancestor, or that lookups have found under several parents. Exchanges and the renames of invisible
callers now update a file's parent too.

**Test.** `MountLostWriteTest.DirectoryRenameDoesNotWaitForUnrelatedWrites` failed before the fix. `DirectoryRenameCommitsOpenFilesThatWereMovedOrLinked`
checks the selection. Both scripts pass.

[The entry of bug 119](119-directory-rename-publishes-empty-files.md) covers the files that another client has moved.
