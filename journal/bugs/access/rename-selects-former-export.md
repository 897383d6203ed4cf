# During a rename, an NFS file had the rules of its former export

**Found by** the independent retest of [the export of a file](058-nested-exports.md).

**Symptom.** While a file moved between two directories of one export, writes got `EROFS` in a writable export, and succeeded in a read-only one.

**Cause.** If the file's directory changed during the search for its export, the export in the handle applied.

**Fix.** The search is repeated until the directory or the export is the same twice.

**Test.** `NfsExportChange.PresentExportAppliesDuringRenamesInsideIt` failed without the fix. Both scripts of the find pass.
