# An expired lock holder's descriptor failed the mapped stores of later holders

**Found by** the independent retest of file data on mounts, find 3.

**Symptom.** Until the expired holder closes its `O_RDWR` descriptor, `msync` and `close` of later holders on that mount return `EIO`, and their stores
are discarded.

**Cause.** This is the cost of the fix of bug 35. The kernel reports no mappings and writes a page back through any mapped handle, so the mount cannot
tell whose stores a page has. To accept them would let the expired holder overwrite synced data.

**Fix.** The next lookup returns a new node for the file, so later opens have their own pages. Read-only descriptors keep the old node, whose pages
each change through the new one drops.

**Test.** `MountExpiredHolderTest.StoreSucceedsWhileAnExpiredLockHolderHasTheFileOpen` and
`MountLostWriteTest.ExpiredLockHolderCannotStoreToThePagesOfTheNextHolder` failed before the fix. The report's script passes.

**Remains.** An open without a lookup, through `/proc/PID/fd` or a bind mount of the file, gets the old node and `EIO` for its stores. If the expired holder
has lost data, `msync` of the next holder commits its stores but reports that loss, like every `fsync`.
