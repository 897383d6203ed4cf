# An expired NFS holder is not fenced after seven days, or beyond the row limits

**Found by** a review (by a model) of [fenced opens](nfs-former-holder-reopens-file.md), from reading.

**Symptom.** A holder is killed with buffered data while its machine is cut off. If the machine's rows are gone when it returns, that data overwrites the next holder's.

**Cause.** A reclaim without a row counted as one of an unlocked file, unless Linux also reclaimed a lock.

**Fix.** Each machine that ends with an open for writing gets one more row, without a timeout, which lists up to 64 locked inodes. A reclaim without a row of its own is fenced if that list has its inode or has overflowed.
It is also fenced if the machine has no such row although the shard may have erased it, which begins at 32,768 machines, or if it has rows of feature version 4, which recorded only the unlocked files.

| Option | Why not |
|---|---|
| Fence every reclaim without a row | A laptop that returns after a week, or a machine that expired before the upgrade from 0.4.0, would lose its unlocked files. |
| Keep the rows of locks for ever | Crashed machines would fill each shard with 524,288 rows, which every new leader loads. |

**Tests.** `NfsReclaim.LockThatIsNotReclaimedFencesItsFileAfterTheTimeout`, `LocksBeyondTheRowLimitsFenceTheirFiles`, `ForgottenMachineIsFenced` and `NfsExpiryAtVersion4.LockedFileIsFencedBesideAnUnlockedOne` fail without the fix.

**Cost.** Up to 32,768 rows per home shard, in memory too. Where the server cannot tell, an unlocked file's buffered data now gets `EIO` (`KnownIssueMachineWithManyLocksKeepsAnUnlockedFileAfterTheTimeout`). The 64 inodes are counted over all expiries of one boot.

**Remains.** A machine that expired before the upgrade and left no row at all (`KnownIssueOnlyOpenFileIsFenced`): the earlier releases stored nothing that tells its locked files from its unlocked ones.
