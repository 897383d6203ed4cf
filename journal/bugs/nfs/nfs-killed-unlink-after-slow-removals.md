# After slow removals, a killed NFS `unlink` applies late

**Found by** reading the [fix for overloads](nfs-overload-outlasts-surge.md). An independent tester (a model) of the NFS front end reproduced it.

**Symptom.** After two removals of 1.2 s, a node was paused for 1.5 s with a killed `unlink` in its socket. That then removed a later frame.

**Cause.** The recent latency extended the whole timeout. It is a measure of the request's execution, but also excused its time in the network, in the socket and in a paused lane.

**Fix.** Those times have their own limit, which only a repetition raises. Renames keep the extension.

**Test.** `NfsAbandonedRequest.DoesNotRunLateAfterSlowRemovals` was an expected failure, and now also pauses the node after it has read the request. The script passes in 5 of 5 rounds.

**Cost.** While a lane lags by more than 450 ms, removals are repeated until their timeout has doubled beyond that. They are refused before their announcement.

**Remains.** While the commits themselves are slow, a killed request applies as late as they end, by at most twice the recent latency (`KnownIssueDoesNotRunLateInASlowCluster`).
The arrival of a request is the last sign of its caller. If every commit takes longer than some bound, a server that keeps the bound finishes no removal.
A repetition that is conditional on the inode and change counter of its first attempt would make the delay harmless. It was not built: the name and the inode can be on different shards, and a file that others keep writing could never be truncated.
