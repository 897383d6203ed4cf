# After an outage, a client needed minutes to find the only node that it reached

**Found by** the work on [an earlier bug](mount-misses-reachable-node.md), which left this case open: after 50 s without any link, a client needed up to 205 s to find the one reachable node of 48, and lost its locks.

**Cause.** A client suspects one more node per second, and a call tries at most eight. Once every node is suspected, the search is random.

**Fix.** From 40 to 90 s after the first failure without any answer, the client also probes every node once per 3 s. The first that answers becomes the only one that it does not suspect.
It pauses for 1 s after a host has accepted its connection, so that clients do not multiply the handshakes of a restarting cluster. After 90 s no lock is at stake: the session has expired, or the cluster was down.

**Test.** `NodeSearchTest.SessionsOutlastAnOutageAfterWhichOneNodeIsReachable` has an outage of 59 s and allows 7 s. It failed before the fix. It was not run on real processes.

**Cost.** Up to 100 connection attempts per second and client, and 16 with 48 nodes, for 50 s of an outage. After a restart of 32 nodes, 500 simulated workers made 12,481 handshakes in 5 s after an outage of 45 s,
and 12,771 after one of 35 s, which has no search (one run each).

**Remains.** Above 300 nodes a round takes longer than 3 s.
