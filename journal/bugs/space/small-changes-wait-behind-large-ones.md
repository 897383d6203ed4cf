# A `chmod` waited 15 s behind one large change

**Found by** the random seeds 3800 and 6230; see [the earlier fix](enospc-waits-for-the-write-rate.md).

**Cause.** At the minimum rate, one row of 60 KiB uses the credit of 15 s. A step's size is unknown before it runs, so small changes had no share.

**Fix.** The kind of request bounds the size. Truncations, ACLs and extended attributes are `kLargeRewrite`. The other rewrites, after waiting for 1 s, may use half of the rate.
They are still charged, so the mean rate is the same. A fixed share of ten per second was not chosen: with tails of 2 KiB it is five times the minimum rate.

**Test.** `MinimumWriteRateTest.ChangesContinueBesideOneFullDisk`, formerly an expected failure. Renames to a longer name have no share.
