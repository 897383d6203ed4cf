# About 40 recoveries exhaust a shard's inode numbers (open)

**Found by** the independent retest of the core. It is the cost of [skipping discarded numbers](bug-038-recover-reuses-inodes.md).

**Symptom.** After 43 runs of `recover` in one cluster, creates failed with `ENOSPC`.

**Cause.** Each recovery skips 2^32 to 2^33 of a shard's 2^38 numbers.

**Not fixed.** A smaller skip allows more recoveries, but reuses numbers after a longer absence of the survivor, which loses data. The numbers have no spare bit.

**Test.** `tests/known_bugs/recovery/recoveries_exhaust_inode_numbers.py` is an expected failure.
