# `recover` loses the compacted part of a truncated stripe

**Found by** [reading](../../reviews/storage-leads.md), and then shown in the simulation. It was not run on real processes.

**Symptom.** A voter fails, a compaction replaces a stripe's first MiB, and a client truncates the rest. After `recover` from that voter, unchanged bytes are unreadable.

**Cause.** Only a chunk that loses its last extent in a compaction is [retained](recover-from-hung-replica.md). Here the truncation removes that extent.

**Rejected** (not built). Retaining partly replaced chunks too: a stripe would count toward [the file's limit](../mount-content/overwrites-fill-degraded-cluster.md) while it is still in use, so other chunks would be released earlier.

**Test.** `BackgroundEncoderTest.KnownIssueCompactedPartOfATruncatedStripeSurvivesARecovery`. Without the truncation the bytes are readable.

**Fixed from feature version 4** by [a new design](../../design/chunk-labels.md). The expected failures named above became regression tests.
