# Legal moves failed with a stale `EINVAL` or `ENOTEMPTY`

**Found by** the independent tests of histories, K1, and of known issues, find 26.

**Symptom.** A rename through a descriptor failed without a time limit after a remote move of that directory.

**Cause.** `do_renameat2` decides by the kernel's own ancestors, and no lookup confirms those above a path's start.

**Fix.** In the getattr that starts a rename's path, the caller holds no lock. The mount looks the ancestors up there, and waits for the relocation of
one that has moved.

**Test.** `MovedDirectoryTest.RenameThroughADescriptorSeesItsCurrentAncestors` failed before the fix.

**Cost.** A rename with a relative path needs the names of all ancestors, from the cache or from their shards.

**Still open.** Without the caller's stack the mount cannot wait, so the directory follows in the background and an early attempt can fail. So can a
call that overlaps the move.

The kernel decides at fs/namei.c:5061 and :5066 (Linux 6.1), before any rename request. Two mounts of libfuse 3.14's `passthrough_ll` on one directory,
without caching, gave the same `EINVAL`. A getattr does not show whether its caller holds the rename mutex, for which the relocation waits.
