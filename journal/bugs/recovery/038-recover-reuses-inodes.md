# `recover` issued inode numbers again

**Found by** the independent tests of the operator's tools (find 3) and of the consensus (find 2).

**Symptom.** Old descriptors read and overwrote new files, new directories replaced new files, and gateways aborted.

**Cause.** The recovery rolls back the inode counter, while clients hold the discarded numbers and other shards their reserved ranges. Write epochs and change counters were rolled back too.

**Fix.** The first leader of each recovery epoch, which the term contains, advances the inode counter and the write epochs by 2^32 plus a random amount below 2^32. Each change counter
continues from the epoch times 2^44. A gateway grants no lease, instead of aborting, when an inode's type contradicts its leased key; that part and the write epochs have no test of their own.

A fixed range per epoch was rejected: the counter has 38 bits, and a shard at the peak rate would leave a range of 2^33 within three years. The adoption counter needs no floor, because only rows of its own
shard contain it. A check for an existing row in `CreateInode` would add a store read to every create, and was left out.

**Limits.** The survivor must lack fewer than 2^32 creates of that shard. If a second recovery discards the first one's skip, the two ranges overlap with a probability of about the number of issued ids over 2^31.

**Cost.** Each recovery uses 2.3% of the shard's inode numbers, on average, and [fewer](recoveries-exhaust-inode-numbers.md) once half are used.

**Test.** `RecoveredIdentifierTest.InodeNumberOfADiscardedFileStaysStale` and `ChangeCountersExceedTheDiscardedOnes` failed before the fix. Both reports' scripts pass.
