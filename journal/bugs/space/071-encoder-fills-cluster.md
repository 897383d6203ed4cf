# One dead machine made the encoder fill the cluster

- **Found by:** the independent test of repairs, find 4.
- **Symptom:** a cluster that was 45% full returned `ENOSPC` soon after a rebuild.
- **Cause:** the rebuild stacked fragments, and the encoder rewrote every such stripe as copies without a check of the space.
- **Fix:** a stripe is rewritten only if the active and dead machines together cannot spread it. A rewrite that adds space waits while less than 20% is available.
- **Test:** `HandoverTest.StripesAreNotRewrittenAsCopiesDuringAnOutage`, which failed before the fix, and `BackgroundEncoderTest.StripesDoNotBecomeCopiesWhileTheClusterIsNearlyFull`.
- **Cost and limits:** during the outage such stripes survive fewer failures, which `status` reports. `StripesBecomeCopiesWhenTheClusterHasShrunk` expected the old rewrite, and now removes the node.
