# A client stayed slow after a double failure

**Found by** the simulation: seed 1444 of 2,000 at 5d5e6d4, and one seed each of uncommitted builds, as "writes are blocked 10 s after a double failure".

**Cause.** Two of the failing runs were traced in a debugger. Earlier faults and the elections had made the client suspect the working nodes too. Among suspected nodes the dead ones
kept their rank, so each call waited 250 ms for each of them. A node that is not probed stays suspected for about 10 s, although it answers every call.

**Fix.** A final reply ends the suspicion of a node that was already suspected when the attempt started. Replies to earlier attempts do not, because the node may fail for only some shards.

**Test.** `FailoverTest.PrefersTheNodeThatAnswersWhileAllAreSuspected`: ten calls took 1.75 s without the fix.

The run that was blocked for 60 s had [another cause](../cluster/status-ignores-transitions.md). The [long silence timeout](../cluster/silent-connection-outlasts-session.md) had no part in the traces.
