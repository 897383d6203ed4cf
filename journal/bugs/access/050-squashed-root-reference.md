# A squashed root reached files below a private directory

**Found by** the independent test of access control, finds 1 and 14.

**Symptom.** A bind mount or an `O_PATH` descriptor passed a directory of mode 0700. Root also entered and opened such a directory, and opened a
private FIFO.

**Cause.** To keep a dentry, the mount answered a refused lookup with the node, and refused only the next getattr. Some calls send none.

**Fix.** The error is deferred only if a getattr is certain to follow. Otherwise the lookup fails: with `EACCES` if the dentry is unused, and else
with `ENOMEM`, after which `fuse_dentry_revalidate` keeps it. The mount also checks `chdir` and the opens of directories and special files.

**Test.** `MountExportTest.SquashedRootGetsNoReferenceBelowAPrivateDirectory` and `SquashedRootHasOnlyTheRightsOfItsGroups` failed before the fix.

**Cost.** Some refusals have the misleading `ENOMEM`.

**Second fix.** The getattr with which a squashed root searches or enters a directory is refused itself. The mount recognizes it by the caller's
kernel stack, so that covers calls that are not decoded, and no lookup follows that would need `ENOMEM`. While reading the code I also found that a
read-only export's `EROFS` hid the refusal of a private FIFO. `SquashedRootGetsAccessDeniedForADirectoryInUse`,
`SquashedRootCannotEnterAPrivateDirectoryWithChroot` and `SquashedRootCannotOpenAPrivateFifoOfAReadOnlyExport` failed before.

**Third fix.** If the kernel stack shows a 32-bit call, `access` and the opens are decoded with the numbers of i386. `creat` of a FIFO is checked too.
`SquashedRootOfA32BitProgramIsRefused` failed before.

**Still open.** `chdir`, `access` and the open of a FIFO if the daemon cannot inspect the caller, and that open with `openat2` or io_uring, whose flags are not in
registers. `KnownIssueSquashedRootCannotOpenAPrivateFifoWithOpenat2` is an expected failure. The
servers still refuse the directory's entries. With `default_permissions`, `fuse_permission` sends a getattr without the mask (Linux 6.1,
fs/fuse/dir.c:1356-1372). The log of libfuse 3.14's `passthrough_ll` showed the same three requests for `stat`, `chdir` and `access`, so a refusal would break
`ls -l`. Without that option, no open of a special file and no inotify watch is checked for any user (:1388-1400).
