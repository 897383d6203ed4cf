# An open NFS file refused `ftruncate` after a move into a read-only export

**Found by** the independent retest of [the export of a file](../access/058-nested-exports.md), whose fix caused it.

**Symptom.** `write` succeeded, but `ftruncate`, `fallocate`, `futimens` and `fchmod` gave `EROFS`.

**Cause.** Only READ and WRITE kept the rights of the handle's export.

**Fix.** Those changes keep them too while the client has the file open for writing.

**Test.** `NfsExportChange.OnlyAnOpenForWritingAllowsChangesInANewReadOnlyExport` failed without the fix. The script passes.

**Cost.** `fchmod` has no state id, so a `chmod` by another process with the same handle is allowed as long.
