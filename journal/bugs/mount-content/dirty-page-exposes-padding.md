# An extension by `ftruncate` exposed the padding of a dirty page

**Found by** an independent tester (a model), in find 13 of the mount's test (K91).

**Symptom.** A process stored to the mapped last page and extended the file. A concurrent reader got zeros for another mount's append, in 30 of 30 rounds on Linux 6.1 and 6.18.

**Cause.** The mount [drops that page](023-appended-bytes-become-zeros.md) before its reply. A dirty page is written back first, and the kernel withholds that until the reply. A read needs no page lock.

**Fix.** If another client has changed the file, the mount first reads the rest of that page, and copies it there with `FUSE_NOTIFY_STORE`. The page's write-back omits those bytes, as it omits the zeros.

| Option, not built | Why not |
|---|---|
| Clean the page with `sync_file_range`, and then drop it | It works only before Linux 6.16, and only for root. Later kernels keep the page until the write-back has a reply. |
| Reply with the old size, and raise it afterwards | A store to the new part directly after `ftruncate` would raise `SIGBUS`. |
| Write the page through a mapping of the daemon | `munmap` waits for the daemon's own write-backs under its `mmap_lock`. |

**Test.** `MountDelayedMessageTest.ExtensionOfADirtyPageExposesNoPadding` failed without the fix. The tester's script has 0 of 30 wrong rounds on both kernels.

**Cost.** One read of at most a page, for an extension of a cached `O_RDWR` file that another client has changed.

**Remains.** The kernel raises its size a few instructions before it copies the bytes, or earlier if another thread has the page locked. No notification writes beyond the size without raising it.
