# A new leader loaded its NFS opens in quadratic time, and meanwhile expired connected clients

**Found by** an independent tester (a model) at f4194b65. With 690,000 opens on a home shard, a planned stop of its leader stalled the shard for 92 to 116 s, and an idle mount lost its lock.

**Causes.**

1. `scan_table` read a whole table in one step. Each uncached page restarted the step, which copied all earlier rows again.
2. The expiry clock started in the middle of the recovery, while keep-alives waited for its end.

**Fix.** `Leadership::visit_rows` uses one step per page, and returns to the event loop between pages. The opens, the reclaimable opens and the sessions are indexed page by page.
The clock starts when the leader begins to serve. A table of several pages is no longer an atomic snapshot. Of the three scans that run while the shard serves,
one is a hint, one uses only the rows of earlier terms, and one reads rows that only its own task writes.

**Tests.** `SessionExpiryTest.ClientOutlastsALeaderStartThatExceedsTheExpiryTimeout` failed before the fix, with an expired session. `LeadershipTest.VisitOfUncachedRowsLoadsOnePageAtATime` covers the pages.
In the tester's script, the shard with 690,000 opens served after 0.9 s, and with 1,005,000 after 1.7 s. The lock was kept (one run each, development build, loaded machine).

**Cost.** None measured. The start is still linear in the opens.
