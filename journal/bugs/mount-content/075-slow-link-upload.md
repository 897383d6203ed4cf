# An upload on a slow link never finished

- **Found by:** the independent test of known suspects, find 17.
- **Symptom:** At 2 Mbit/s, 32 MiB were sent for a file of 8 MiB, and nothing was stored.
- **Cause:** The client ended each attempt after 30 s despite progress.
- **Fix:** `TransferLimiter` keeps waiting while the connection sends, or the gateway confirms that the write is queued (method 327). A connection's timeout doubles when it expires, also for reads. The 8 MiB took 35 s, 40 MiB at 5 Mbit/s 85 s, and 128 MiB at 20 Mbit/s 56 s.
- **Tests:** `WriteBacklogTest.QueuedWritesGetRecentEpochsAndAbandonedOnesAreDropped` requires that no write is resent during a backlog of over 30 s, and failed without the fixes. The simulated network reports no progress of sending, so only the original script covers that branch.
- **Cost and limits:** It needs a new mount. The bytes in flight are not limited by the rate: on the slow links up to 40% more was sent than stored.
