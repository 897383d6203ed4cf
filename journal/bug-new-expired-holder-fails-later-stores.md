# An expired lock holder's descriptor fails the mapped stores of later holders (open)

**Found by** the independent retest of file data on mounts, find 3.

**Symptom.** Until the expired holder closes its `O_RDWR` descriptor, `msync` and `close` of later holders on that mount return `EIO`, and their stores
are discarded.

**Cause.** This is the cost of the fix of bug 35. The kernel reports no mappings and writes a page back through any mapped handle, so the mount cannot
tell whose stores a page has. To accept them would let the expired holder overwrite synced data. No fix was tried.

**Test.** `MountExpiredHolderTest.KnownIssueStoreSucceedsWhileAnExpiredLockHolderHasTheFileOpen` is expected to fail.
