# An exported snapshot could not be mounted over NFS

**Found** while reproducing a lead of the independent test of NFS: an export of `DIR/.snapshot` listed nothing.

**Symptom.** Mounting the export `DIR/.snapshot/NAME` gave `ESTALE`. It works in 0.3.0.

**Cause.** The [search for the export around a directory](../access/056-directory-moved-out-of-export.md) compares live inode numbers, and that export's root is a snapshot's.

**Fix.** A handle of an exported snapshot needs no search. `export add` refuses `.snapshot` itself, which no release has served.

**Test.** `NfsExportChange.SnapshotCanBeExported` failed without the fix.

**After its deletion,** such an export served the later snapshot that reused its tag, as a script of the independent retest describes. That snapshot's creation now removes the export.
`NfsExportChange.ExportOfADeletedSnapshotDoesNotServeALaterOneWithItsTag` failed without that.

**After its replacement,** `export add` kept the deleted snapshot, which the shards still served for a moment. The same retest found that. The command now reads the catalog (`ExportOfAReplacedSnapshotMovesToTheNewOne`).

**On real processes,** a script deleted an exported snapshot and created 2,046 others, the last with its tag. In 0.3.0, Linux 6.1 got the last one's content through an open file, a path,
a listing and a new mount. It now gets it through none of them.
