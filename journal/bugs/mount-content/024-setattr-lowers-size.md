# `utime`, `chmod` and `link` lowered the kernel's size

**Found by** the independent test of file data, find 5.

**Symptom.** Stores to a growing file were lost after `msync` or got SIGBUS, and reads had zeros.

**Cause.** The kernel takes the size in those replies whenever their caller next runs. A getattr could raise the size before that.

**Fix.** No raise starts while such a reply is unapplied. Proof of its application is the caller's next request, a request that holds the inode lock,
or the return of `FUSE_NOTIFY_INVAL_ENTRY` with the file as its parent: `fuse_reverse_inval_entry` takes the inode lock before it returns `ENOTDIR`
(read in Linux 6.1, measured on 7.3). Meanwhile `stat` waits, and the kernel is made to ignore other replies.

**Test.** `MountSizeOrderTest.ReplyToAStarvedSetattrDoesNotLowerTheSize` failed before the fix. The report's two scripts pass.
`MountDelayedMessageTest.ReplyToASetattrDoesNotLowerTheSize` forces the order, and fails on 1634120.

**Cost.** One notification per such call on a file that is open for reading. A `setxattr` of a caller that cannot be inspected can wait 5 s in that
race.

**Still open.** If the caller gets no CPU for 5 s, `stat` returns a size that the kernel does not have yet. Patches on the kernel's mailing list show
that some releases from about 6.19 omit the lock; from 6.19 to 7.2 the mount also waits for the caller's progress in `/proc`. The source of 7.2.12 takes the lock.
In an emulated guest of that release, 34 tests of sizes, appends and mappings passed within 15 minutes, on a machine with a load above 100. One exceeded its time limit and one had not ended;
both passed alone, in 101 and 295 s. Linux 6.19 to 7.1 was not tested.
