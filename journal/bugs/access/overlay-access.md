# `access` gave `EROFS` in a writable overlayfs

**Found by** the independent retest of the second fix of bug 59, find 2. No release has it.

**Symptom.** With a read-only export or a snapshot as the lower directory, `access` with `W_OK` failed although writes succeeded.

**Cause.** The mount took the mask from the system call, but overlayfs needs no right to write the lower inode.

**Fix.** `EROFS` needs a readable kernel stack without a frame of overlayfs.

**Test.** `MountExportTest.OverlayOfAReadOnlyExportIsWritable` failed before the fix. The report's script passes.

**Root squashing.** The independent retest of storage, find 3, got `EACCES` over a read-write export with root squashing, as in 0.3.0. overlayfs calls as its mounter, root.
With a frame of overlayfs, the mount now drops the write right from the mask, and for a file requires the read right, like `ovl_permission`.
`MountExportTest.OverlayOfARootSquashedExportIsWritable` failed before that. The report's script passes.

**Cost.** A daemon without root does not report that an export has become read-only.

**Still open.** The same retest's find 4: a copy that propagation made during the mount keeps its own read-only flag.
`MountExportTest.KnownIssuePropagatedMountBecomesWritableWithItsExport` is an expected failure. Mounting writable, and then changing only the superblock, may fix it; I did not try that.
