# Changes of an export did not reach its mounts

**Found by** the independent tests of known issues, find 16, of access control, find 9, and of studio workflows, find 10.

**Symptom.** Root kept or lacked its rights to cached files, and `--read-write` left a mount read-only.

**Cause.** The mount read both flags once.

**Fix.** Before root's permission check, a mount asks for the squashing flag if its copy is older than 1 s (`GetRootSquashingRequest`). A mount of a
read-only export checks it every 5 s, and remounts itself.

**Test.** `MountExportTest.ChangeOfRootSquashingAppliesToCachedFiles` and `MountBecomesWritableWithItsExport` failed before the fix.

**Cost.** A new method, and those requests.

**Still open.** A daemon without root cannot remount, and logs that. Bind mounts keep their own flag. After the opposite change, `access` reports
write permission although the servers refuse. A supplementary group 0 alone causes no refresh.
