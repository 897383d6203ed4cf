# `stat` or a rename lost a direct read into a mapping

**Found by** the second independent test of clients, find 2.

**Symptom.** 11 of 20 synced frames had zeros.

**Cause.** The mount started a write-back by an invalidation, and `invalidate_inode_pages2` also removes pinned pages.

**Fix.** `stat` reports one page as allocated instead. `rename`, `link` and seeks call `sync_file_range` on a descriptor of the daemon.

**Test.** `MountPinnedPageTest.StatAndRenamesKeepAPinnedPage` failed before the fix. The script passes with both triggers.

**Cost.** Those calls start a thread if the file has an `O_RDWR` descriptor and cached pages: `SEEK_DATA` fell from 1,100 to 500 per second at a load of 50.

The second retest of file data found two effects of this fix:

- On Linux 6.1 a directory's rename omitted the write-backs that the kernel withholds during a truncation. It now waits for a truncation that the daemon has received.
  `MountLateWriteBackTest.PrecedesADirectoryRenameDuringATruncation` failed there before, and the script passes.
- The daemon's open [broke write leases](../mount-locks/own-open-breaks-lease.md).

## Opens, lock calls and extensions

**Cause.** Every lock call dropped the pages, and so did an open after any change, also the mount's own. The kernel drops them when a setattr changes its size.
Release 0.3.0 does all three.

**Fix.** `ChangeHistory` compares the change counter with the replies to the session's own changes. Opens and locks drop the pages only after another step, or after a failed
write. The daemon does that itself before the reply, which replaces the confirmation of the kernel's drop. A lock call writes the pages back with `fdatasync` on a descriptor
of the daemon. If a file of whole pages is extended, a notification raises the size before the reply.

**Test.** `MountDelayedMessageTest.OpensAndLockCallsAfterLocalChangesKeepAPinnedPage` and `ExtensionsKeepAPinnedPage` fail at dadb3ca on Linux 6.1 and 7.3, and at 1634120 on 7.3.
Three tests of refilled pages had used these drops as their trigger. They now use a remote write or an `mmap`.

**Cost.** For a cached file with an `O_RDWR` descriptor, a lock, a read and an unlock take 6 ms instead of 1.3 ms, at a load of 55. Such a lock call waits for a running write,
and reads the attributes of the mount's root.

**Still open.** `invalidate_inode_pages2` removes pinned pages, and no request shows them. `FUSE_NOTIFY_STORE` would update an outdated page in place, but would overwrite its
stores. So the loss remains after a remote change (`KnownIssueLockCallAfterARemoteWriteKeepsAPinnedPage`), and for the other drops that
[the guarantees](../../../docs/linux-limits.md#limits-of-the-kernel) list. A change of a link or an extended attribute counts as remote unless the session sees the attributes directly before and after it.

[A later control](../../design/stores-to-mappings.md) compares the two histories on another file system.
