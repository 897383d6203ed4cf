# Changes of a nested export did not apply, or broke open files

**Found by** the independent test of NFS, find 11.

**Symptom.** A working directory ignored a new read-only export. The removal of an inner export discarded writes.

**Cause.** The export root in a handle decided its rules.

**Fix.** A directory also gets the restrictions of the innermost export around it now. A file of a removed export gets the export around that root.

**Tests.** `NfsExportChange.NewInnerExportAppliesToEarlierDirectoryHandles` and `OuterExportCoversTheHandlesOfARemovedInnerExport` failed before the fix.

**Files.** Putting the present export into a file's handle [lost data](../nfs/export-change-splits-nfs-file.md), and was undone. From feature version 3, the inode has `link_directory` instead,
which create, link and rename maintain in the row that they already write. The export around that directory applies. READ and WRITE of an open are also allowed by the handle's export,
because a move must not break an open file.

`NewInnerExportAppliesToEarlierFileHandles` and `LaterFileOfAnEarlierDirectoryHandleFollowsThePresentExport` were expected failures before. With Linux 6.1, a file in a new read-only export
was overwritten, and a restriction of the former export discarded a write. Neither happens now.

**Cost** (not measured). Up to about 20 bytes per file. Below an export other than `/`, each OPEN by handle, ACCESS and attribute change of a file reads its inode and its ancestors.

Older files, and those with links in two directories, needed [a row per further link](../../design/link-directories.md).

**Still open.**
- A renamed inner export cannot be mounted at its old path (`KnownIssueRenamedInnerExportKeepsItsPath`). A mount sends the same LOOKUP as any path walk, so
  every user of the outer export would see a name that does not exist.

The report's script still fails, and only for that mount.
