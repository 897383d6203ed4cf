# A rename was refused by entries that never existed together (open)

- **Found by:** the independent check of recorded histories, as a rare `EEXIST` of `RENAME_NOREPLACE` with no legal order.
- **Cause:** `do_renameat2` in Linux 6.1 looks up the source, then the destination, and returns `EEXIST` if both are positive. It sends no rename. If another client moves the source
  to the destination between the lookups, the only legal results are success and `ENOENT`. `may_delete` gives `EISDIR` and `ENOTDIR` in the same way.
  `EINVAL` and `ENOTEMPTY` use ancestors that the mount confirms before the lookups.
- **Frequency:** two checks of histories of 60 s, with over 50,000 calls on names each, showed no such `EEXIST`. Each had one such `EINVAL` in about 16,000 calls.
- **Tests:** `MountDelayedMessageTest.KnownIssueRenameIsNotRefusedByEntriesOfDifferentInstants` forces seven races by delaying the reply to the first lookup.
  `KnownIssueRenameIsNotRefusedByAFormerAncestor` forces the race with an ancestor.
- **Rejected:** always hiding the destination. That drops its dentry, which breaks `getcwd` and detaches mounts, and the kernel then gives `EACCES` or `ENOTDIR` where `EEXIST` comes first.

## Failed attempt: 4309fd85

If the destination's lookup would make the kernel refuse, the mount read both names again. If the source was gone or had another type, `ESTALE` made the kernel repeat the call.
In a revalidation or a repeated call, the mount reported the destination as missing, so that the cluster would decide.

That fixed the seven forced races, and three workloads with 259 wrong `EEXIST` at bc4610e had none on Linux 7.3. On Linux 6.1, a directory still got it in 15 of 410 calls.
The independent retest of the mount then found three regressions, all without faults. The counts are from Linux 7.3.

| Regression | With the attempt | At bc4610e |
|---|---|---|
| `ENOTDIR`, `EACCES`, `EPERM` or `EISDIR` for a destination that existed throughout, if another client removed the source. It also showed on Linux 6.1. | 310 of 11,121 calls | 0 of 16,715 |
| The kernel dropped an unchanged destination's dentry beside a `chdir` or `open`, of which the daemon learns too late. `getcwd` gave `ENOENT`, and `/proc/PID/fd` showed `(deleted)`. | 149 of 5,153 calls | 0 of 5,365 |
| **Lost data.** `rename("source", "frame/")` replaced the regular file `frame`, if another client changed `source` from a directory to a file. By reading, the kernel accepted the slash for a directory and a missing destination, and the request has no slash. | 3 of 3 runs, within 1,200 calls | 0 of 20,104 calls |

The attempt was undone, because the original bug is only a wrong error of a call without effect. The wrong guess was that hiding the destination is safe if it is rare:
each of the kernel's later checks then runs on a state that never existed.

Not tried: keeping the refusal if the destination is known to have existed at the source's lookup.
