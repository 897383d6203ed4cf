# A name stayed cached after a rename onto itself

**Found by** the independent test of mounts, find 15.

**Symptom.** After its remote removal, a write to that name overwrote the file's other link.

**Cause.** The mount counted a lookup as having cleared a timeout that the kernel kept.

**Fix.** The kernel [caches no names](002-cached-removed-name.md).

**Test.** `MountNameCacheTest.RemovalIsVisibleAfterARenameOfALinkOntoItself` failed before the fix.
