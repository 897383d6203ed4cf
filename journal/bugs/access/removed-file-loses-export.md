# An open NFS file returns to its former export when its directory is removed

**Found by** the independent retest of [the export of a file](058-nested-exports.md).

**Symptom.** A file moves to another export, and the former export is removed. After `rm -r` of the file's directory, its descriptor gives `ESTALE`.

**Cause.** A removed directory is in no export, so the export in the handle applies.

**Fix.** An open stores the export that allowed it. That alone fails here, because this export is the one that is gone. So an open file without a link and without a directory
may use any export of the client, for changes only if it is open for writing.

**Cost.** This was first rejected, because it returns access that the removal of an export has ended. That access is now limited to a client that has another export and has kept the file open,
and to a file that no path reaches. An exact answer needs the ancestors at the time of the removal, and so a walk to the root for every `unlink` or `rmdir`.

**Test.** `NfsExportChange.OpenFileKeepsItsPresentExportAfterItsDirectoryIsRemoved` was an expected failure.

**Later: undone.** The independent test of access control (K48) read and wrote such a file after `export remove`, through an unrelated export. The fallback is deleted, so the file gives `ESTALE`, like any other handle of a removed export.
That refuses the first symptom's descriptor again, but only after its own export and its last link are both gone. Limiting the fallback to exports inside the former one was rejected: the file can have been beside them.
`RemovedFileDoesNotUseAnUnrelatedExport` failed with the fallback. The test above became `OpenFileOfARemovedExportNeedsALinkInAnotherOne`.
