# NFS `mkdir` of an existing name gave `EROFS` in a read-only export

**Found** as a lead of an independent test.

**Cause.** CREATE and LINK checked the export before the name. Linux's own file systems give `EEXIST`, as OPEN already did.

**Fix.** Both look the name up before they refuse it.

**Test.** `NfsExportChange.ReadOnlyExportReportsAnExistingName` failed without the fix.
