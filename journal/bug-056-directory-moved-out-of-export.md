# A client reached new files in a directory that had left its export

**Found by** the independent test of known issues, find 12.

**Symptom.** A process in that directory read, overwrote and removed files that were created after the move.

**Cause.** Proofs and handles state no location.

**Fix.** Each request to a directory follows its parent pointers to the export's root (`AncestorFinder`). Refused mutations are recorded, so a resend keeps its reply.

**Tests.** `DirectoryIsStaleWhileItIsOutsideTheExport` of `ExportChangeTest` and of `NfsExportChange` failed before the fix.

**Cost** (not measured). One more round trip, with one shared read per ancestor, for each such request below an export other than `/`. It needs the shards of those ancestors.

**Remains.** A file has no parent pointer, so one that the client reached before the move stays accessible
(`KnownIssueFileIsStaleWhileItIsOutsideTheExport`).

**NFS-Ganesha 4.3** with Linux 6.1 also stores a write to an open file that has left its export. A check would need a parent pointer for each link, which no existing file has; that was not tried.
