# `stat` of a split directory returned neither the old nor the new time during `utimens`

**Found by** the second independent test of the core, find 3.

**Symptom.** In 18 to 43 of 100 rounds, a reader saw a modification time from before the last create.

**Cause.** The reader read the home shard before the change, and the other partitions after the change had marked their times as overridden.

**Fix.** If a partition's time is overridden, the reader reads the home shard again. The request is repeated if the directory's attributes have changed meanwhile.

**Cost.** One more confirmation round for such a `stat`.

**Test.** `ContentionTest.SplitDirectoryHasTheOldOrTheNewTimeDuringUtimens` failed before the fix. The report's script passes.

**Regression.** The third independent test of the core found that continual `utimens` calls interrupted every attempt, so that `stat` blocked for 30 s. The second attempt now holds a shared lock on
the inode, which delays those calls by one read. `RepeatedUtimensDoesNotStarveAStatOfASplitDirectory` failed without it, and that script passes.
