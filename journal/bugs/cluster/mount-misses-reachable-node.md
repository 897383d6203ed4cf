# A mount does not find the few nodes that it still reaches

- **Found by:** the independent test of the core, at 5161b74. Release 0.3.0 shows it too.
- **Symptom:** with 46 of 48 nodes filtered at the client, 2 of 16 and 9 of 24 mounts were still blocked after 100 s, and had lost their locks. With 24 reachable nodes, none was.
- **Cause** (from reading): `FailoverCall::select_next_node` restarts at the best rank after 8 failed channels. Only suspicions advance the search. `NodePool` admits one per second
  and ends each after about 10 s, so the search covers about 20 nodes.
- **Fix:** a suspicion lasts while the route's home node is suspected and another node is not. Both rate limits are unchanged. The search covers one more node per second,
  and the node that it finds stays the first choice of later calls. The probe of the home node ends this state.
- **Rejected without a trial:** a separate rotation through the ranks needs its own rate limit and must remember its result. A suspicion of one second per node of the cluster
  ends as fast as new ones are admitted, so a client would lose the node that it had found.
- **Cost:** none was measured. These are the handshakes in the 5 s after a restart of 32 nodes with 500 workers (`WorkerTailTest` with longer outages, one simulated run each):

  | Outage | Before | After |
  |---|---|---|
  | 4 s | 13,230 | 13,230 |
  | 20 s | 13,116 | 12,939 |
  | 45 s | 12,990 | 12,698 |

- **Remaining:** above about 60 unreachable nodes, the search takes more than a minute. Once every node is suspected, the suspicions end one at a time in random order:
  after 50 s without any link, the last of 16 clients found the only reachable node of 48 after 205 s. That scenario takes 100 s to run, and was not kept.
- **Test:** `NodeSearchTest.ClientsFindTheOnlyReachableNode` failed before the fix. The fix was not run on real processes with filtered links.
