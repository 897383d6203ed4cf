# A rename was refused by entries that never existed together

- **Found by:** the independent check of recorded histories, as a rare `EEXIST` of `RENAME_NOREPLACE` with no legal order.
- **Cause:** `do_renameat2` in Linux 6.1 looks up the source, then the destination, and returns `EEXIST` if both are positive. It sends no rename. If another client moves the source
  to the destination between the lookups, the only legal results are success and `ENOENT`. `may_delete` gives `EISDIR` and `ENOTDIR` in the same way.
- **Fix:** if the destination's lookup would make the kernel refuse, the mount first reads both names again. An unchanged inode and change time of one name prove that it existed
  when the other was found. If the source is gone, `ESTALE` makes the kernel repeat the call. In a repeated call the mount hides the destination instead, and the cluster decides.
- **Test:** `MountDelayedMessageTest.RenameIsNotRefusedByEntriesOfDifferentInstants` delays the reply to the first lookup. Its seven races failed without the fix, and its control passed.
  The check of histories ran for 60 s before and after the fix, with over 50,000 calls on names each, and showed this error in neither run. A run of 240 s after it, with kills, pauses and 128,249 such calls, had no violation.
- **Cost:** a refused rename takes two more lookups, and up to 16 while both inodes keep changing. `mv FILE DIRECTORY` begins with such a rename. The time was not measured.
- **Rejected:** always hiding the destination. That drops its dentry, which breaks `getcwd` and detaches mounts, and the kernel then gives `EACCES` or `ENOTDIR` where `EEXIST` comes first.
- **Still open:**
  - For the same reason, a destination that is in use keeps its dentry. The refusal is wrong if it has left its name and returns between the lookups: `KnownIssueRenameIsNotRefusedByAnOpenFileThatReturnsToItsName`.
  - The refusal also stands after eight rounds without a proof, and for callers that the daemon cannot inspect. A directory's cached change time can hide that it left and returned.
  - With a hidden destination, the kernel can refuse for permissions or a trailing slash where `ENOENT` or `EEXIST` comes first.
  - `EINVAL` and `ENOTEMPTY` use ancestors that the mount confirms before the lookups. Both runs of 60 s had one such `EINVAL` in about 16,000 calls: `KnownIssueRenameIsNotRefusedByAFormerAncestor`.
