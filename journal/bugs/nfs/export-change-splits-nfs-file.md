# After an export change, one file had two NFS handles and lost synced appends

**Found by** the independent NFS regression test against 0.3.0.

**Symptom.** Two processes of one client appended to a file in their working directory after the export around it had changed, and overwrote each other's records.
An open file could also fail to be linked, or fail with the removal of an export that no longer contained it.

**Cause.** The [fix for nested exports](../access/058-nested-exports.md) put the present export into a file's handle. Linux has a separate inode and size for each handle.
[Four repairs](export-change-releases-locks.md) kept the earlier handle in some cases, the last three if the file was open. But a client also caches handles without an open, which the server cannot know.

**Fix.** That part is undone. As in 0.3.0, a file's handle depends only on its inode and its directory's handle. The query for a client's opens is deleted, and with it a read at the home shard for each lookup.
A directory has the restrictions of both its handle's export and the present one. With the present one alone, OPEN could truncate a file and return a handle that refuses every WRITE.

**Tests.** `NfsExportChange.FileHandleDependsOnlyOnTheDirectoryHandle` and `DirectoryHandleAllowsNoMoreThanTheHandlesOfItsFiles` failed before the fix.
`FileWithLinksInTwoDirectoriesCanBeLinkedInsideANewExport` fails without the exception for `link`. So does `FileCanBeLinkedInsideANewExportWithOtherRules` for a file without a link directory.

The server now [finds a file's export without its handle](../access/058-nested-exports.md).

**On earlier mounts,** a lookup from above the changed export gives another directory handle, and so a second file handle.
Keeping the outer export in the handles of an inner one was tried, and gives one handle. But a read-only inner export then protects no file without a link directory, and so none from before the upgrade.
The upgrade itself would also change the handles inside each existing inner export.
[A second handle version](../../design/authorizer.md) removed both objections for new mounts, but lost data in another way. A [second writer is now refused](../../design/nfs-file-system-per-export.md).
