# While commits stalled, connected clients lost their locks

**Found by** an independent tester (a model) at f4194b65. Of three nodes, one was down and the disk of another hung for 150 s. Up to 6 of 48 idle mounts lost their locks.
The [unreachable leader](unreachable-leader.md) without a successor was a known case of the same mistake.

**Cause.** A tick of the expiry clock needed only a read round, which a follower with a hung disk answers. Keep-alives need more: a connection that is not paused, the admission of their step,
the session's row, and sometimes a commit. Here [resent requests](stalled-commits-exhaust-memory.md) of any shard filled the gateway's connection to the lane.

**Fix.** A tick ends only when an empty step has been admitted and confirmed, no commit or disk read has been pending for more than 3 to 5 s, and most voters can connect to the leader.
Overdue requests no longer pause a connection. The clock resumes whenever the watched steps finish, so a dead client expires on an overloaded shard too.

**Rejected without a trial.** Stopping the clock while any connection of the lane is paused: a server cannot tell the connection of a hung data disk from a gateway's, so dead clients would keep their locks for ever.

**A regression of the first version.** Each tick waited for all earlier commits. An independent tester (a model) found that with syncs of 1 s, a dead mount then kept its lock for 140 s instead of 82 s.
`SessionExpiryTest.SlowCommitsDoNotProlongTheSessionOfADeadClient` failed with that version.

**Tests.** These failed before the fix: `StalledCommitExpiryTest.ClientsOutlastTheResentRequestsOfAnotherShard` and `StallDoesNotCountAsSilenceAndADeadClientExpiresAfterIt`, and
`SessionExpiryTest.ClientsOutlastALeaderThatAcceptsNoConnectionAndHasNoSuccessor`. In the tester's script, 0 of 48 locks were lost (one run).
The first test did not fail until one node led every shard: the voter with the hung disk cannot store a vote, so the shards that it had led were simply without a leader.

**Cost.** After a stall, a dead client's locks stay for the rest of its 70 s. Commits that all take more than 4 s slow the clock.
