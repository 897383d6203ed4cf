# A write under a separate lock file was sent after the unlock

**Found by** the independent test of the clients.

**Symptom.** A process locked `data.lock`, wrote to `data` and unlocked, but kept `data` open. The next holder, on another mount, opened `data` without that
record. Its own synced record was then overwritten.

**Cause.** A lock call flushed only the locked inode.

**Fix.** The release or downgrade of an exclusive lock first flushes each inode that the session has written since it requested the lock. Flushing every inode
at every lock call was rejected without a trial: readers would wait for unrelated streams, and all lock calls for any unavailable file.

**Still open.** The grant refreshes only the locked file, so a descriptor of another file that was opened before it can have old content and an old size.
The release does not collect the stores to other files' mappings. Both need work on the kernel's pages of every open file in each lock call, and dropping
pages loses direct I/O into mappings. Neither was attempted. The release of a shared lock flushes only its own file.

**Test.** `MountSemanticsTest.EndOfAnExclusiveLockCommitsTheWritesToOtherFiles` failed without the fix.
`MountKnownIssueTest.LockOfASeparateFileRefreshesAnOpenFile` shows the old content.

**Cost.** Beside two streams on a link of 100 Mbit/s, a closed `flock` stayed held for 5.5 to 6 s instead of 0.03 s.
The release waits for what any process of the mount has written meanwhile, also during an outage of those files' shards, and ends
the coalescing of those writes. It scans the session's open inodes.
