# `access` reported a cached directory of a read-only export as writable

**Found** as a known issue. It also failed `AccessReportsThatAnExportHasBecomeReadOnly` once, at a load average of 60, when the mount's root happened to be cached.

**Cause.** With an attribute timeout, the kernel answers `access` without a request, and a change of an export recalls no lease.

**Fix.** `ExportAccessWatcher` ends and withholds attribute timeouts while the export is read-only and the superblock is not. It learns that before the mount passes on an `EROFS`, and otherwise by a check every 5 s.

**Tests.** `AccessReportsThatACachedDirectoryHasBecomeReadOnly`, which was an expected failure, and `AccessReportsThatACachedDirectoryIsReadOnlyWithoutAFailedChange`.

**Cost.** One request per 5 s from each mount of an export that is in use. Such a mount has the speed of `--kernel-cache-mode names` until it is remounted read-only, and for up to 5 s after a refused change of a snapshot.

**Remains.** Without a failed change, the old answer can last until that check.
