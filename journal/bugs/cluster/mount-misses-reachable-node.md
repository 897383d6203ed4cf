# A mount does not find the few nodes that it still reaches (open)

- **Found by:** the independent test of the core, at 5161b74. Release 0.3.0 shows it too.
- **Symptom:** with 46 of 48 nodes filtered at the client, 2 of 16 and 9 of 24 mounts were still blocked after 100 s, and had lost their locks. With 24 reachable nodes, none was.
- **Cause** (from reading): `FailoverCall::select_next_node` restarts at the best rank after 8 failed channels. Only suspicions advance the search. `NodePool` admits one per second
  and ends each after about 10 s, so the search covers about 20 nodes.
- **No fix was tried.** Both limits keep the clients of a restarting cluster from connecting to all of its nodes. A slow rotation through the other ranks would need the restart storms to be measured again.
- **Test:** `NodeSearchTest.KnownIssueClientsFindTheOnlyReachableNode`.
