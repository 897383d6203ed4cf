# About 40 recoveries exhausted a shard's inode numbers

**Found by** the independent retest of the core. It is the cost of [skipping discarded numbers](038-recover-reuses-inodes.md).

**Symptom.** After 43 runs of `recover` in one cluster, creates failed with `ENOSPC`.

**Cause.** Each recovery skips 2^32 to 2^33 of a shard's 2^38 numbers.

**Fix.** Once half of the numbers are used, a recovery skips 1/32 to 2/32 of the remaining ones. A smaller skip alone would reuse numbers, so the leader then enforces it:
it reserves no number more than 1/32 of the remainder beyond the counter that every member has stored. The limit is a row, so a new leader knows it while a member is absent.

**Tests.** `RepeatedRecoveryTest.InodeNumbersOutlastFiftyRecoveries` failed before the fix. `ReplicaRowsTest.RecoveryIssuesNoNumberAgainWhenFewRemain` covers the limit.

**Cost.** Creates wait if a member lacks that many. By calculation, those are about 10^9 after 50 recoveries, 10^8 after 100, and 10^6 after 200. Leaders of older releases do not enforce the limit.

**Limit.** After about 300 recoveries, also by calculation, creates fail with `ENOSPC`. Some such bound is unavoidable: a skip that is safe for N missed numbers allows at most 2^38 / N recoveries.
