# A squashed root reached files below a private directory

**Found by** the independent test of access control, finds 1 and 14.

**Symptom.** A bind mount or an `O_PATH` descriptor passed a directory of mode 0700. Root also entered and opened such a directory, and opened a
private FIFO.

**Cause.** To keep a dentry, the mount answered a refused lookup with the node, and refused only the next getattr. Some calls send none.

**Fix.** The error is deferred only if a getattr is certain to follow. Otherwise the lookup fails: with `EACCES` if the dentry is unused, and else
with `ENOMEM`, after which `fuse_dentry_revalidate` keeps it. The mount also checks `chdir` and the opens of directories and special files.

**Test.** `MountExportTest.SquashedRootGetsNoReferenceBelowAPrivateDirectory` and `SquashedRootHasOnlyTheRightsOfItsGroups` failed before the fix.

**Cost.** Some refusals have the misleading `ENOMEM`.

**Still open.** `chdir` and the open of a FIFO by a squashed root whose call the daemon cannot decode.
