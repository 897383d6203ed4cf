# `ENOSPC` waited for the write rate

**Found by** the [random seeds](../../reviews/seeds-of-0.5.0.md) 3800 and 6230: beside one full disk that no node can replace, creates and writes waited for the whole 15 s of the fault.

**Cause.** A trace showed a full cluster and the minimum rate of 4 KiB/s, at which one step of 60 KiB takes the credit of 15 s. A request waited for credit before it could be refused, because a refusal logs a request record.

**Fix.** In a full cluster, one request for new data per shard and 100 ms gets its error without credit, after waiting for 1 s. Removals already had such a share.

**Test.** `MinimumWriteRateTest.NewDataGetsItsErrorWhileALargeStepHasUsedTheCredit` waited 14.5 s before the fix.

**Remains.** Changes that are not refused, such as `chmod`, still wait: `KnownIssueChangesContinueBesideOneFullDisk`. A step's size is unknown until it has run, so a share for them would also admit large ones.
Of 200 seeds with only `--fault fill_one_disk`, 4 had a call that waited for over 10 s before the fix, and 2 after it: a `chmod`, and a write that was not traced.
