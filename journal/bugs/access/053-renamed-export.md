# A renamed export could not be restricted

**Found by** the independent tests of NFS, find 10, and of access control, find 8.

**Symptom.** `export add` failed for the old path, or moved the clients to a new directory of that name. For the new path it had no effect.

**Cause.** The command always resolved the path, and NFS took the rules of a directory's first export.

**Fix.** An exported path keeps its directory unless that was deleted. A new network is refused while the path has two meanings. All paths of a
directory get the rule of an added network, and its restrictions for the networks inside that.

**Tests.** `ExportChangeTest.RenamedExportKeepsItsDirectory` and `NfsExportChange.SecondPathOfARenamedDirectoryRestrictsIt` failed before the fix.
