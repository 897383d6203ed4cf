# A write under a separate lock file was sent after the unlock

**Found by** the independent test of the clients.

**Symptom.** A process locked `data.lock`, wrote to `data` and unlocked, but kept `data` open. The next holder, on another mount, opened `data` without that
record. Its own synced record was then overwritten.

**Cause.** A lock call flushed only the locked inode.

**Fix.** The release or downgrade of an exclusive lock first flushes each inode that the session has written since it requested the lock. Flushing every inode
at every lock call was rejected without a trial: readers would wait for unrelated streams, and all lock calls for any unavailable file.

A shared lock can protect writes too, as when writers share a lock that excludes a backup. Its release now flushes in the same way. Each range has its own request time,
which it keeps through conversions and merges, so a long-lived lock on other bytes does not widen the flush.

**Open in 0.4.0,** and [fixed since](../../design/lock-covers-other-files.md). The grant refreshes only the locked file, so a descriptor of another file that was opened before it can have old content and an old size.
The release does not collect the stores to other files' mappings.

**Failed attempts.** Two prototypes applied the locked file's steps to the mount's other open files. In each run, one process locked and unlocked a file in a loop, while another made 10,000 direct reads
into a shared mapping of an unrelated file and called `msync`. The times are medians of a lock and unlock beside 100 clean `O_RDWR` files, on a loaded machine. Each row has three runs.

| Prototype | The mapped file | Lost pages | Without the prototype | Time | Without the prototype |
|---|---|---|---|---|---|
| An unlock calls `synchronize_mapped_stores` for each writable file | Has a lease | 1, 1, 1 | 0 | 269 to 411 ms | 0.7 to 1 ms |
| A grant refreshes the size and pages of each open file | Has another page written remotely | 19, 40, 9 | 0 | 9 to 15 ms | 0.7 ms |

Both drop pinned pages, and so lose the synced data of a process that uses no lock. Neither was kept. The first could omit the files whose pages it would have to drop, but would then do nothing
on a mount without root. The kernel reports no mappings, so every unlock and every close of a locked file would also wait for the inode lock of each cached `O_RDWR` file. That variant was not built.

**Test.** `MountSemanticsTest.EndOfAnExclusiveLockCommitsTheWritesToOtherFiles` failed without the fix.
`MountKnownIssueTest.LockOfASeparateFileRefreshesAnOpenFile` shows the old content, and `UnlockOfASeparateFileCommitsMappedStores` the missing stores.
The five tests of `SeparateLockFileTest` failed before the change for shared locks.

**Cost.** Beside two streams on a link of 100 Mbit/s, a closed `flock` stayed held for 5.5 to 6 s instead of 0.03 s.
The release waits for what any process of the mount has written meanwhile, also during an outage of those files' shards, and ends
the coalescing of those writes. It scans the session's open inodes. Holders of shared locks now have [that wait](unlock-waits-for-other-files.md) too, which [slows down readers](../mount-content/reader-waits-for-unrelated-writes.md).
