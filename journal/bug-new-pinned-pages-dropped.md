# `stat` or a rename lost a direct read into a mapping

**Found by** the second independent test of clients, find 2.

**Symptom.** 11 of 20 synced frames had zeros.

**Cause.** The mount started a write-back by an invalidation, and `invalidate_inode_pages2` also removes pinned pages.

**Fix.** `stat` reports one page as allocated instead. `rename`, `link` and seeks call `sync_file_range` on a descriptor of the daemon.

**Test.** `MountDelayedMessageTest.StatAndRenamesKeepAPinnedPage` failed before the fix. The script passes with both triggers.

**Cost.** Those calls start a thread if the file has an `O_RDWR` descriptor and cached pages: `SEEK_DATA` fell from 1,100 to 500 per second at a load of 50.

**Still open.** Opens and lock calls must drop outdated pages, and no notification spares pinned ones (`KnownIssueLockCallKeepsAPinnedPage`). The mount does not tell its own
changes from remote ones there, and no fix was tried. A daemon without root, or before Linux 5.16, still uses the invalidation.

The second retest of file data found two effects of this fix:

- On Linux 6.1 a directory's rename omitted the write-backs that the kernel withholds during a truncation. It now waits for a truncation that the daemon has received.
  `MountLateWriteBackTest.PrecedesADirectoryRenameDuringATruncation` failed there before, and the script passes.
- The daemon's open breaks a write lease (`KnownIssueRenameKeepsAWriteLease`). That is open: `sync_file_range` accepts no `O_PATH` descriptor.
