# An upgrade broke the mounts of a renamed export

**Found by** the independent retest of exports, find 2.

**Symptom.** An exported directory was renamed, and a new one was exported at its path to a narrower network. After the upgrade, mounts of the first gave `ESTALE`.

**Cause.** `select_exports` kept rules for only one directory per path.

**Fix.** A directory whose path leads to another one keeps its own rules.

**Test.** `ExportView.RenamedDirectoryStaysExportedIfAStoredExportReusesItsPath` failed before the fix.

**Still open.** A directory that is read-only at its old path, and read-write for a narrower network at its new path, becomes read-only
(`ExportView.KnownIssueStoredWritableExportOverridesAWiderOneOfAFormerPath`). Both paths give one handle, so one rule must apply. If the narrower network
decided, [a restriction would have no effect](bug-053-renamed-export.md), which is worse.
