# Small overwrites filled a cluster that had a node down

**Found by** the independent retest of [the retention of replaced chunks](../recovery/recover-from-hung-replica.md), which caused it.

**Symptom.** With one of three nodes down, overwrites of 4 KiB made 32 MiB of files take 240 MiB per node. Writes and `fallocate` got `ENOSPC`.

**Cause.** Each compaction retained its old chunks for the absent voter, including those that were written after its failure.
The release at 5% of available space comes too late for a writer, and never for a refused `fallocate`.

**Fix.** A compaction retains its old chunks only while the file's replaced chunks total less than twice its allocated bytes. The oldest ones stay, and those are
the ones that the absent voter references. The leader keeps the totals in memory, and loads them from the rows at the start of its term.
An inexact total only changes the choice between retaining and releasing; the rows alone decide what is referenced.

**Rejected** (none was built).
- Retaining only a block's first compaction: each covers one window of the block, so later ones replace old chunks too.
- Retaining exactly the absent voter's chunks: no row records the log index at which a chunk became referenced.
- No retention for compactions: `recover` would again lose the old part of a file after small appends.

**Test.** `BackgroundEncoderTest.ReplacedChunksAreLimitedByTheFileSizeAcrossLeaderChanges` stores 3 times the file's size, and 15 times without the fix.
The report's script passes with 43% available (16% before). Its variant of 130 s still got `ENOSPC` for 24 of 58,374 overwrites, against 241 before
and none without any retention (one run each). On its disks of 500 MiB, the retained chunks take about 17%, and garbage that is not yet collected probably takes the rest.

**Cost.** One map entry per file with replaced chunks, and one scan of their rows per term.

**Remains.** Repeated compactions of one part of a file can exhaust its limit. `recover` then loses other parts that were compacted later
(`KnownIssueRepeatedlyCompactedFileSurvivesARecovery`). By reading, files that are all overwritten in this way can still fill a degraded cluster if they take a third of it.
`KnownIssueOverwritesWithoutAVoterLeaveTheAvailableSpace` shows the `ENOSPC`, which does not occur with all voters running.

**Fixed from feature version 4** by [a new design](../../design/chunk-labels.md). The expected failures named above became regression tests.
