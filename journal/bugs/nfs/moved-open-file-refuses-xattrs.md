# An open NFS file refuses `fsetxattr` after a move into a restricted export

**Found by** the independent retest of [the fix for `ftruncate`](moved-open-file-refuses-changes.md).

**Symptom.** `fsetxattr` and `fremovexattr` gave `EACCES` in a read-only export, and root's `fchmod` and `futimens` failed with root squashing. 0.3.0 allows them.

**Cause** (from reading). Linux first sends ACCESS, which uses the present export. An open for writing exempts a client only from the read-only flag.

**Fix.** [One function](../../design/authorizer.md) gives the rules of every operation, ACCESS included. They contain all rules of the open's export.

**Tests.** `NfsExportChange.OpenFileKeepsItsRightsInAMoreRestrictedExport`, and `tests/known_bugs/suspects/moved_open_file_refuses_fsetxattr.py` with Linux 6.1.
