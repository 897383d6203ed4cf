# An expired lock holder's descriptor fails the mapped stores of later holders

**Found by** the independent retest of file data on mounts, find 3.

**Symptom.** Until the expired holder closes its `O_RDWR` descriptor, `msync` and `close` of later holders on that mount return `EIO`, and their stores
are discarded.

**Cause.** This is the cost of the fix of bug 35. The kernel reports no mappings and writes a page back through any mapped handle, so the mount cannot
tell whose stores a page has. To accept them would let the expired holder overwrite synced data.

**Attempt.** In a12b62a the next lookup returned a new node, so that later opens had their own pages. The report's script passed. But read-only descriptors and
bind mounts of the file kept the old node, and the second retest of file data showed stale reads and a silently reverted synced write on one mount. That is worse
than an error, so it was undone. `MountExpiredHolderTest.EarlierReaderSharesThePagesOfALaterOpen` fails with that attempt.

**Fix.** [The lost lock excludes its own mount](../../design/lost-locks.md), and stores fail only until it is released.

**Test.** `MountExpiredHolderTest.StoreSucceedsWhileAnExpiredLockHolderHasTheFileOpen`.

The fix of bug 35 stays: this loss is reported to the program, and that bug replaced another client's synced data without an error.

[A later control](../../design/stores-to-mappings.md) compares the two histories on another file system.
