# Above 262,144 locks on a shard, each lock call reloaded all locks of its file

**Found by** an independent tester (a model). With 8,000 clients that hold shared locks on 40 files, lock tests fell from 10,600 to 240 per second.

**Cause.** `LockStore` cleared its whole cache above that limit, even for a hit.

**Fix.** Above the limit, a miss evicts only the files that were unused since the previous eviction, at most every 5 minutes. Any bound below the locks in use would reload them in a cycle.

**Cost.** About 100 bytes of a leader's memory for each lock of a file that has more than 32 and is in use.

**Test.** `LockHoldersTest.CacheAboveItsThresholdEvictsOnlyIdleFiles` fails with the former rule at the test's threshold.
The tester's script then measured 0.16 ms per call, with 8 and with 40 files.
