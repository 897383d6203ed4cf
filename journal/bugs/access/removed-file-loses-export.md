# An open NFS file returns to its former export when its directory is removed (open)

**Found by** the independent retest of [the export of a file](058-nested-exports.md).

**Symptom.** A file moves to another export, and the former export is removed. After `rm -r` of the file's directory, its descriptor gives `ESTALE`.

**Cause.** A removed directory is in no export, so the export in the handle applies.

**Not fixed.** Allowing every open file without a directory would return access that the removal of an export has ended.

**Test.** `NfsExportChange.KnownIssueOpenFileKeepsItsPresentExportAfterItsDirectoryIsRemoved` expects the failure.
