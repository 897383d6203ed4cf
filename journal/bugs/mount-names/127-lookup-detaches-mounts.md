# A failed lookup detached mounts and broke `getcwd`

**Found by** the independent tests of mounts, find 12, and of studio workflows, find 8.

**Symptom.** A tmpfs inside a shot disappeared after a `stat` of its old path, or after a refused `stat` by a user with a capability.

**Cause.** `d_invalidate` follows every failed revalidation, except with `ENOMEM` or `EINTR`.

**Fix.** [A refusal](../access/050-squashed-root-reference.md) now keeps a dentry in use for every user. For the old name of a moved directory, the mount
confirms the dentry, fails the following getattr with `ENOENT`, and relocates it.

**Test.** `GuestMountTest.CallerWithACapabilityIsRefusedWithoutDetachingAMount` and
`MovedDirectoryTest.LookupOfTheOldPathKeepsTheMountsInsideAMovedDirectory` failed before the fix.

**Still open.** Until the directory has followed, its old name still detaches if it has another target, if the call sends no getattr or cannot be
inspected, or if the directory may itself be a mount point. `lookup_fast` holds the dentry during the request, and invalidates it after any other
answer than its node, even if it has been relocated meanwhile. `MountKnownIssueTest.MountFollowsADirectoryWhoseOldNameIsReusedAtOnce` is an expected
failure.

The lines are fs/fuse/dir.c:243-262, fs/namei.c:1663 and fs/dcache.c:1764 in Linux 6.1. On two mounts of libfuse 3.14's `passthrough_ll`, the steps of that
test detached the tmpfs too.
