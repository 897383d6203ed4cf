# A second mount removes the fence of an expired machine, or its buffered data

**Found by** an independent tester (a model) of the NFS front end, finds 1 and 4.

**Symptom.** An expired machine mounted another address before its first mount had recovered. The former lock holder then overwrote the next holder's synced bytes.
If the second mount had ended by then, `fsync` of a file without locks gave `EIO` instead, and the file was empty.

**Cause.** The [fence](nfs-expired-holder-overwrites.md) took `RECLAIM_COMPLETE` for the end of a machine's reclaims. Linux sends one for each address, with the same owner and boot verifier.
It erased the machine's rows, and later reclaims got `NFS4ERR_NO_GRACE`, after which Linux opens every file anew.

**Fix.** Both effects of `RECLAIM_COMPLETE` are deleted. The table alone decides a reclaim, and that of a lock always gets `NFS4ERR_RECLAIM_BAD`.
Rows now outlast their use, so each expires by its own time, and a full shard erases its oldest row instead of refusing the new one.

| Option | Why not |
|---|---|
| Keep `NFS4ERR_NO_GRACE` for a boot without an ended client | That needs a record whose loss would allow the overwrite. |
| Erase a row when its inode is reclaimed | Each user and each mount reclaims the inode separately. |

**Tests.** `NfsReclaim.ReclaimOfAnotherMountDoesNotEndThatOfTheFirst` and `TemporaryMountKeepsTheUnlockedFilesReclaimable` fail without the fix.
`ExpiredMachineWritesOnlyTheFilesThatItHadNotLocked` had asserted both deleted effects. It now expects `NFS4ERR_IO` after `RECLAIM_COMPLETE`, and no row after the timeout.

**Cost.** Rows stay for seven days, and count toward the limits for that time. RFC 8881 requires `NFS4ERR_NO_GRACE`, so [one test of pynfs](../../reviews/outside-suites.md#pynfs-after-the-fixes-of-expiry-and-clones) now fails.

**Remains.** By the code, the first mount can still reclaim a locked file if the second opens it for writing without a lock and then expires too, all before the first recovers.
A former holder can open the file anew. [Fenced opens](nfs-former-holder-reopens-file.md) later fixed both.
