# A mount that reached every node lost its session during a minority partition

**Found by** the independent test of the namespace, find 3.

**Symptom.** With 2 of 5 nodes cut off from the others, 4 or 5 of 12 idle mounts lost their locks and open unlinked files.

**Cause.** A minority node answers probes, and refuses after 3 s. Each keep-alive was a new call with a timeout of 4 s that began at the same first node, so it
reached two to six nodes. Calls without a timeout had the same mistake on a larger scale: they began again after eight nodes, so on 48 nodes a client whose
first eight choices were in the minority waited for the whole partition.

**Fix.** A node that refuses does not count toward the limit of eight. A call that times out after a refusal leaves its tried nodes in the `Route`, and the next call with
a timeout continues with the others. Without a refusal nothing is carried over, because more connections would prolong an overload.

**Cost.** While a shard has no majority, each call that waits for it opens about one more connection per second, up to one per node. The fix needs new mounts.

**Test.** Both cases of `MinorityTest`, in which a session's first 23 of 48 nodes refuse, failed before the fix. The report's script passes: 0 of 12 mounts.
