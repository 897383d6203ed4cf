# A second survivor did not learn of a recovery

**Found by** an independent tester (a model) of the operator's tools, with two scripts, each in 3 of 3 runs. The second case had been known from reading.

**Symptom.** Two survivors of five voters could reach the command, but not each other.

- A second `recover` from the other survivor got the same recovery epoch, and so the same change counters. A mount kept reading discarded content.
- Three lost nodes restarted, elected a leader with that survivor, and served the old tree.

**Cause.** Only messages of the recovered leader carried the new epoch.

**Fix.** The command gives the epoch's first term to every other replica that answers, and waits until it is stored. Each run does so again, in case an earlier one was interrupted.
For Raft this equals one message of the recovered leader, which [the rule for lost voters](lost-voters-outrank-survivor.md) already covers.
Two recoveries of a shard therefore have different epochs, and the later one skips the identifiers that the earlier may have issued.
A random offset of the change counters was rejected, because it would have left the inode numbers, map versions and elections as they were.

**Tests.** `SecondSurvivorTest.ItsRecoveryHasALaterEpoch` and `LostNodesServeNothingWithIt`.

**Cost.** One method of feature version 5. `recover` fails while a surviving replica's disk hangs, until its node is stopped or named as lost.

**Remains.** A replica that was absent without delaying its shard, such as a replaced one, does not learn the epoch.
