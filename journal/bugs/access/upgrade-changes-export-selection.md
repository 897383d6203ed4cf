# An upgrade broke the mounts of a renamed export

**Found by** the independent retest of exports, find 2.

**Symptom.** An exported directory was renamed, and a new one was exported at its path to a narrower network. After the upgrade, mounts of the first gave `ESTALE`.

**Cause.** `select_exports` kept rules for only one directory per path.

**Fix.** A directory whose path leads to another one keeps its own rules.

**Test.** `ExportView.RenamedDirectoryStaysExportedIfAStoredExportReusesItsPath` failed before the fix.

**`EROFS` at a second path.** A directory that was read-only at its old path, and read-write for a narrower network at its new one, became read-only, because [the fix for renamed exports](053-renamed-export.md)
combined the restrictions of all paths. As in 0.3.0, the most specific network of a directory now decides over NFS, and a native credential gets the rules of its own path.
`export add` instead stores its restrictions for the narrower networks of the other paths, so `export list` shows them.
`ExportView.MostSpecificStoredNetworkOfADirectoryDecidesAtEitherPath`, `ExportList.NativeCredentialGetsTheStoredRulesOfItsOwnPath` and `WiderNetworkRestrictsOtherPathsExceptWhereItsOwnPathHasARule` failed before the fix. The script passes.

If an earlier release has stored both a read-only and a read-write rule for the same directory and network, NFS applies the read-only one. Ignoring it was the bug of renamed exports.
The mounts of both paths have the same handles, so no request shows which rule is meant (`ExportView.KnownIssueStoredWritablePathStaysWritableBesideAReadOnlyPath`). The changelog has the upgrade step.
