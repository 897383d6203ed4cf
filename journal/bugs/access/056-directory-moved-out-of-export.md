# A client reached new files in a directory that had left its export

**Found by** the independent test of known issues, find 12.

**Symptom.** A process in that directory read, overwrote and removed files that were created after the move.

**Cause.** Proofs and handles state no location.

**Fix.** Each request to a directory follows its parent pointers to the export's root (`AncestorFinder`). Refused mutations are recorded, so a resend keeps its reply.

**Tests.** `DirectoryIsStaleWhileItIsOutsideTheExport` of `ExportChangeTest` and of `NfsExportChange` failed before the fix.

**Cost** (not measured). One more round trip, with one shared read per ancestor, for each such request below an export other than `/`. It needs the shards of those ancestors.

**Files** over NFS are checked through [their link directory](058-nested-exports.md) (`NfsExportChange.FileIsStaleWhileItIsOutsideTheExport`).

**Files on a mount** are checked through [their links](../../design/link-directories.md) for an open, a link, and any use of the content without a token.

**Remains.** Requests for attributes and locks have no token, so the server cannot tell those of an open file from others (`KnownIssueModeOfAFileOutsideTheExportCannotBeChanged`).
Refusing them would break `fchmod` and `futimens` after a move. A token in these requests protects nothing while mounts of 0.4.0, which send none, must work.

**NFS-Ganesha 4.3** with Linux 6.1 also stores a write to an open file that has left its export.

**A suspected false `ESTALE`** needs two consecutive searches that each read a cycle. 20,000 simulated renames that swapped a directory with its parent, with reordered frames, gave none.
