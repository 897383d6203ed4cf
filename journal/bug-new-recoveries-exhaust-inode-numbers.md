# About 40 recoveries exhaust a shard's inode numbers (open)

**Found by** the independent retest of the core. It is the cost of [skipping discarded numbers](bug-038-recover-reuses-inodes.md).

**Symptom.** After 43 runs of `recover` in one cluster, creates failed with `ENOSPC`.

**Cause.** Each recovery skips 2^32 to 2^33 of a shard's 2^38 numbers.

**Not fixed.** A smaller skip allows more recoveries, but reuses numbers after a longer absence of the survivor, which loses data. The numbers have no spare bit.
A survivor cannot know how many numbers it has missed, so a skip that is safe for N of them allows at most 2^38 / N recoveries. A skip that shrinks with the remaining numbers
was rejected, because it replaces an error with a silent reuse.

**Test.** `RepeatedRecoveryTest.KnownIssueInodeNumbersOutlastFiftyRecoveries` is an expected failure.
