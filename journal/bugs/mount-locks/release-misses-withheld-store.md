# Before Linux 6.16, a release could miss a mapped store

**Found by** reading, during [a fix of the release's time](unlock-opens-every-file.md).

**Symptom.** The unlock returned, and the next holder read the old content.

**Cause.** A thread that truncates, syncs or closes a file suspends its write-backs before it sends a request. Those kernels write back a copy, so `sync_file_range` returns without it.
The mount waited only for a truncation whose request it had.

**Fix.** On those kernels a release then waits for each file's inode lock, under which every suspension runs. It omits or ends that wait while it serves another holder of that lock, other than a truncation.
So a stream of writes does not delay it, which is why `fdatasync` had been rejected.

**Test.** `GuestMountTest.UnlockCommitsAStoreWhileATruncationHasSentNoRequest` keeps a truncation waiting for an earlier write-back. It failed without the fix.

**Cost.** One notification per cached `O_RDWR` file and release. The release waits for a running `rename`, `link` or `unlink` of such a file.
