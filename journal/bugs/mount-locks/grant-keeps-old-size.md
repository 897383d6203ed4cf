# A lock's grant kept the old size of another file

**Found by** independent testers (models): find 2 of the mount's test, find 2 of the histories, and find 3 of the test at scale.

**Symptom.** After an outage of 2 s during a lock call, the holder's synced store to bytes that its predecessor had appended was lost, and `sendfile` stopped early.
On a detached mount, `RWF_APPEND` under a lock file left 4,000 zeros in a log. No call failed.

**Cause.** After 2 s without a file's attributes, the grant only dropped its pages. The kernel crops a write-back to its own size. An error of the size refresh was discarded.

**Fix.** The refresh of the other files is part of the grant, and its error undoes that. After 2 s the lock is released, and the call waits for the files before it requests the lock again.
The timeout doubles up to 64 s, and the call then fails with `EIO`. A downgrade keeps its lock for those 64 s, because another owner could prevent its undoing.
That release [caused conflicts without a holder](undone-grant-refuses-others.md), and was replaced.

The same mistake was in three other places. A write-only descriptor ignored the error for its own file. A grant skipped the size if an open had refreshed the pages, although that open can be killed before it reaches the size.
A release went on after it had failed to collect the stores; their descriptors now fail. The last two have no test.

The first fix still skipped the size of a file without a remote change. An independent tester (a model) showed that a killed append leaves the kernel's size too small without one.
The skip is deleted (`MountDelayedLockFileTest.HolderHasTheSizeOfTheAppendOfAKilledProcess`).

| Option, not built | Why not |
|---|---|
| Grant, and raise the size before the file's next read is answered | `sendfile` at the old end, and a fault beyond it, send no request |
| Fail the descriptors of an unavailable file | A short outage and any lock call would break unrelated programs for good |
| Wait only for the files of the calling process | The holder can be another process, as after `flock 9` |

**Tests.** `MountUnavailableShardTest.GrantWaitsForTheSizeAndContentOfUnavailableFiles` replaces a test which required that the grant does not wait. `MountLockFileTest.GrantFailsIfTheSizeOfAnOpenFileCannotBeLowered`.

**Cost.** While any open file of a mount has no available shard, none of its lock requests is granted. A detached mount grants none while it has a file open that another client has truncated.

A file whose `open` is still running was [fixed later](grant-skips-running-open.md).

**Two more tests relied on a grant without the size,** which the first run of all mount tests showed.

- `MovedMountNeverReadsWithAnOldSize` required a grant to a handle that bypasses the page cache, while the kernel kept the old size. `RWF_APPEND` would use that size.
  It now requires `EIO` or the present size, and a grant once the mount is back at its path.
- `unlock_blocks_other_processes.py` searched for an available lock file by locking, beside unavailable open files. Its holders now lock before the kill. It no longer prints the outcome of a second local lock call, which was not part of its verdict.
