# The kernel refused calls by an old owner or mode

**Found by** the independent tests of mounts, find 10, and of known issues, find 11.

**Symptom.** Without `CAP_DAC_READ_SEARCH`, a remote `chmod` did not apply beside a local writer. After a remote `chown`, the new owner's `fchmod`
gives `EPERM`.

**Cause.** The refresh of the kernel's copy needed a file handle. And with `default_permissions`, `fuse_do_setattr` calls `setattr_prepare` on the
cached owner before any request.

**Fix.** The refresh falls back to the lookup by inode number that the size refresh uses.

**Test.** `MountPermissionsTest.RemoteChmodAppliesBesideWritesWithoutFileHandles` failed before the fix.

**Still open.** `fchmod`, `fchown` and `futimens` before the next `stat` or lookup. Invalidation does not help: the attributes have expired already,
and `setattr_prepare` ignores that. Only a refresh that every `chown` awaits on every mount with that file open would be exact, and one paused mount
would block it. Dropping `default_permissions` would leave inotify, devices and sticky links unchecked.
`MountKnownIssueTest.NewOwnerChangesTheModeThroughADescriptor` is an expected failure.

The lines are fs/fuse/dir.c:1704 and fs/attr.c:186-215 in Linux 6.1. Two mounts of libfuse 3.14's `passthrough_ll` with `default_permissions` and no
caching gave the same `EPERM`, until an `fstat`.
