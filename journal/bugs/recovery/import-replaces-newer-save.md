# `import` replaced a file that had been saved after its listing

**Found by** an independent tester (a model), in find 1 of [the operator's tools at their limits](../../reviews/operator-tools-at-limits.md).

**Symptom.** A file changed at the source, and a client saved and synced it in the cluster while the import ran. The import replaced the save and exited with 0, without `--replace-newer`.

**Cause.** The import decided by the attributes from its listing, and renamed its copy later without a condition.

**Fix.** `ReplaceExpectedFileRequest` names the inode and the modification time that the import has seen. The transaction checks the time on the inode's shard, under the lock that every write takes.
Regular files, further links and special files all use it. A refused file is reported, and its temporary name is removed.

| Option, not built | Why not |
|---|---|
| Look the file up again before the rename | It only shortens the window. |
| Compare only the inode | A save in place keeps the inode. |
| Compare the change counter | The import advances it itself, when it replaces another link of the same file. The decision does not depend on it. |

**Tests.** `import_replaces_newer_save.py` showed the bug with the previous build, and passes. `ConditionalReplacementTest.EitherTheChangeOrTheReplacementSucceeds` races 100 replacements with a truncation.
With the comparison in the plan but not in the commit, both succeeded in 12 of them.

**Cost.** One method and one check of feature version 5. A replacement reads the old inode once more.

**Limit.** As after any `rename`, a write that commits later through an earlier descriptor goes to the replaced file.
