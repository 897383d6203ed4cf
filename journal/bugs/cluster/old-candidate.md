# A paused candidate of release 0.2.0 overwrote acknowledged entries

**Found by** the independent test of maintenance procedures. During an upgrade, a rebooted 0.2.0 node got one vote and was paused. The two others committed
files, one of them was restored, and the candidate continued and won with its vote.

**Cause.** This is problem 1 of [joint elections](../../design/joint-elections.md). Its fix is in the candidate, and 0.2.0 lacks it.

**Fix.** At feature version 1 the voter enforces the rule. An unverified replica votes only in a term for which the same incarnation granted that candidate's
pre-vote. That alone would accept a pre-vote and a vote that both waited in the candidate's send buffer, so it also ignores the first round that it sees.
A later round was sent after that one, and cannot have reached an earlier process. A restored disk has at worst an older feature version, which keeps the rule on.

**Tests.** `JointElectionTest.VotersStopAPausedCandidateThatTrustsEveryVote` and `RequestsThatWereQueuedBeforeARestoreGetNoVote` failed with the fix disabled.
The script passes.

**Cost.** At feature version 1, an election that needs unverified voters takes one more round of 0.5 s.

**Remaining.** If another voter of that election also runs 0.2.0, it does not enforce the rule. In that trace the upgraded node votes first, and correctly. The candidate and the restored voter then
form a majority without another message to it, so no new code can prevent it. `KnownIssueTwoVotersOfTheFirstReleaseKeepACommittedEntry` is the expected failure.
