# Lost voters won an election in the term of a recovery

**Found by** a simulated scenario for [lost nodes that keep running](049-lost-nodes-return.md).

**Symptom.** After a partition healed, the lost nodes elected a leader with a higher term than the recovered one. A replica aborted, because that leader contradicted a committed entry.

**Cause.** One answer of the survivor gives a lost voter the new term, but not the new configuration. The lost voters are still a majority of their old one.

**Fix.** A replica whose term is in a later recovery epoch than its last entry never advances from the pre-vote.

**Safety.** The rule only removes elections, so Raft's invariants are unaffected. The first leader of an epoch is the survivor, which stores its term and its configuration entry in one write.
Every other candidate in that epoch has an entry of the epoch, and by log matching that configuration entry, so no election uses an older configuration. A transfer skips the pre-vote only
with the leader's whole log. The term is durable, so the rule outlasts restarts and reboots. A restored disk can forget the term, and is then in the older epoch, which outranks nobody.
Two recoveries of one shard from different survivors of the same epoch are outside this argument.

**Cost.** If the survivor fails after others have learned only its term, they wait for it or for another `recover`. So does a group whose 2^24th ordinary term has no leader.

**Test.** `CoreTest.LostVotersThatLearnOnlyTheTermOfARecoveryElectNoLeader` failed without the fix: the leader lacked a committed entry.
