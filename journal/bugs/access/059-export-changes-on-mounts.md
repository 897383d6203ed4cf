# Changes of an export did not reach its mounts

**Found by** the independent tests of known issues, find 16, of access control, find 9, and of studio workflows, find 10.

**Symptom.** Root kept or lacked its rights to cached files, and `--read-write` left a mount read-only.

**Cause.** The mount read both flags once.

**Fix.** Before root's permission check, a mount asks for the squashing flag if its copy is older than 1 s (`GetRootSquashingRequest`). A mount of a
read-only export checks it every 5 s, and remounts itself.

**Test.** `MountExportTest.ChangeOfRootSquashingAppliesToCachedFiles` and `MountBecomesWritableWithItsExport` failed before the fix.

**Cost.** A new method, and those requests.

**Second fix.** Only the superblock has the read-only flag, so bind mounts follow it. With an export or in a snapshot, `access` with `W_OK` asks
the servers, which costs a request. Such a mount also inspects the caller of each file's getattr. `BindMountBecomesWritableWithItsExport`,
`AccessReportsThatAnExportHasBecomeReadOnly` and `AccessReportsThatASnapshotIsReadOnly` failed before.

**Still open.** A daemon without root logs that it cannot remount: that needs `CAP_SYS_ADMIN` (Linux 6.1, fs/namespace.c:1776 and :2792), and
fusermount 3.14 has no remount option. It could omit the flag, but then `access` would always call the directories of a read-only export writable,
because it cannot recognize that call's last getattr. I did not try that. Copies that propagate during the mount, and bind mounts before Linux 5.12, keep their flag.
`access` stays wrong after a change to read-only if the call is not decoded. A supplementary group 0 alone causes no refresh.

**Later: supplementary group 0** (K59). Such a caller now causes the refresh too, when its groups are read. `RootSquashingAppliesToTheCachedFilesOfSupplementaryGroupZero` shows it.
Its first version passed without the fix, because the kernel cache's check of the export also refreshes the flag every few seconds. It now mounts without that cache, and fails without the fix.
