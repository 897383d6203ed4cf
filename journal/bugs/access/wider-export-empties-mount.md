# Exporting a parent broke the mounts that lead to an export

**Found by** the second independent test of clients, find 7.

**Symptom.** After `/` was exported beside `/shows/a`, a mount of `/` was empty, and one of `/shows` gave `ESTALE`.

**Cause.** The real directory replaced the pseudo-directories.

**Fix.** The pseudo-directories exist for every exported path. Such a mount shows the rest of the new export after it is mounted again.

**Test.** `NfsExportChange.PseudoDirectoriesStillLeadToAnExportAfterTheirParentIsExported` failed before the fix.
