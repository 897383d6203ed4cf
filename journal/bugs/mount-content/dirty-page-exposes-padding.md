# An extension by `ftruncate` exposed the padding of a dirty page

**Found by** an independent tester (a model), in find 13 of the mount's test (K91). **Still open.**

**Symptom.** A process stored to the mapped last page and extended the file. A concurrent reader got zeros for another mount's append, in 30 of 30 rounds on Linux 6.1 and 6.18.

**Cause.** The mount [drops that page](023-appended-bytes-become-zeros.md) before its reply. A dirty page is written back first, and the kernel withholds that until the reply. A read needs no page lock.

**Attempt**, in 7cf4ba1e. If another client had changed the file, the mount read the rest of that page, and copied it there with `FUSE_NOTIFY_STORE`. The tester's script then had 0 of 30 wrong rounds on both kernels.
It was undone, because a second tester showed that it lost data. The invalidation of a concurrent `stat` can hold the page's lock until the reply. The copy then followed the `ftruncate`,
and overwrote the caller's next store in 5 of 398 rounds. Waiting for the copy would deadlock. The wrong guess was that a blocked copy is as harmless as a blocked invalidation.

| Option, not built | Why not |
|---|---|
| Clean the page with `sync_file_range`, and then drop it | It works only before Linux 6.16, and only for root. Later kernels keep the page until the write-back has a reply. |
| Reply with the old size, and raise it afterwards | A store to the new part directly after `ftruncate` would raise `SIGBUS`. |
| Write the page through a mapping of the daemon | `munmap` waits for the daemon's own write-backs under its `mmap_lock`. |

Not tried: the copy only while no invalidation of the file is running or can start.

**Test.** `MountDelayedMessageTest.KnownIssueExtensionOfADirtyPageExposesNoPadding` is an expected failure.
