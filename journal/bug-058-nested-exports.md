# Changes of a nested export did not apply, or broke open files

**Found by** the independent test of NFS, find 11.

**Symptom.** A working directory ignored a new read-only export. The removal of an inner export discarded writes.

**Cause.** The export root in a handle decided its rules.

**Fix.** A directory also gets the restrictions of the innermost export around it now. A file of a removed export gets the export around that root.

**Tests.** `NfsExportChange.NewInnerExportAppliesToEarlierDirectoryHandles` and `OuterExportCoversTheHandlesOfARemovedInnerExport` failed before the fix.

**Still open.**
- An earlier handle of a file ignores a new inner export (`KnownIssueNewInnerExportAppliesToEarlierFileHandles`). An inode knows only the directory of its creation.
- So does a later handle from an earlier directory handle (`KnownIssueLaterFileOfAnEarlierDirectoryHandleFollowsThePresentExport`). Putting the present export into it
  [lost data](bug-new-export-change-splits-nfs-file.md), and was undone.
- A renamed inner export cannot be mounted at its old path (`KnownIssueRenamedInnerExportKeepsItsPath`). A mount sends the same LOOKUP as any path walk, so
  every user of the outer export would see a name that does not exist.
