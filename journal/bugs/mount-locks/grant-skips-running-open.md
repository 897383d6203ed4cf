# A lock's grant skipped a file whose open was running

**Found by** reading, during [an earlier fix](grant-keeps-old-size.md). A test with a delayed reply then reproduced it.

**Symptom.** One thread opened a file. After the open had read the attributes, another client appended under a lock file, and a second thread was granted that lock.
The open then returned with the old size, although both orders of the two calls require the new one.

**Cause.** A grant refreshes the files that have a handle, and an open gets its handle last.

**Fix.** The mount counts the refreshes of its grants. An open that has overlapped one adds its handle, so that later grants cover it, and refreshes its file once more before it replies.

| Option, not built | Why not |
|---|---|
| The grant waits for running opens | An open on an unavailable shard would block every lock of the mount. |
| The open repeats until no grant overlaps it | Frequent locks would starve it. |

**Test.** `MountDelayedLockFileTest.HolderHasTheSizeOfAFileWhoseOpenOverlappedTheGrant`.

**Cost.** One more read of the attributes, for an open that overlaps a grant on its mount.

**Remains**, by reading. The kernel takes the size from the reply itself if the open truncates the file, or is a create because the kernel did not know the name.
A grant that overlaps such an open does not refresh that file.
