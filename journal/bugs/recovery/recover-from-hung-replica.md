# `recover` from a replica with a hung disk lost encoded files

**Found by** the independent retest of [the pause of rewrites](recover-discards-encoding.md).

**Symptom.** 27 and 29 of 40 unchanged files gave `EIO`. With a killed replica, one did. The simulation then showed the same loss
for the old part of a file whose block was compacted after an append.

**Cause.** The old chunks were deleted once a majority had the rewrite. The encoder paused only for an unreachable replica, and compactions never did.

**Fix.** From feature version 3, a rewrite or compaction logs its old chunks as *replaced*, which counts as a reference. `ReplacedChunkReleaser` moves them to the
deletion queue when every voter, the leader included, has durably stored that entry. It also does so when the file has no block left, or at most 5% of the cluster
is available: writes need compactions, so these cannot pause, and would fill the cluster. Before each window, the encoder waits until every voter has the earlier entries.
A hung disk thus retains only the windows in progress, at most four per shard.

**Rejected.**
- A barrier entry before each rewrite misses a disk that hangs during it.
- A list in the leader's memory does not survive a change of leaders.
- With the verdict `kUndecided`, nobody would repair the chunks, and they would fill the collectors' lists of candidates.

**Test.** `BackgroundEncoderTest.FilesSurviveARecoveryFromAReplicaWithAHungDisk` and `CompactedDataSurvivesALeaderChangeAndARecovery` failed without the fix.
Three `ReplacedChunks*` tests cover the releases. They replace the report's script, which passed with 3 of 40 files unreadable. It also erases four of nine disks,
which hold all copies of about two files.

**Cost.** One more row and log entry per rewrite. A shard encodes nothing while a voter lags by over 2 s. While a voter is absent, compacted data takes the space of both forms.

**Remains.** A survivor that had been replaced; compactions and the windows in progress in a cluster that is 95% full, or below feature version 3.
Data that clients overwrote or removed in the discarded entries is deleted as before.
`KnownIssueCompactedDataSurvivesARecoveryInAnAlmostFullCluster` and `KnownIssueCompactedDataSurvivesARecoveryDuringAnUpgrade` show the lost compactions.

**Fixed from feature version 4** by [a new design](../../design/chunk-labels.md). The expected failures named above became regression tests.

## A second attempt for the upgrade from 0.4.0

The commit "Try keeping every replaced chunk until all voters have its rewrite" deletes both bounds: the file's limit, and the release in a cluster that is 95% full. The next commit removes it.
In the simulation, at feature version 3 and with one voter down:

| | With the bounds | Without |
|---|---|---|
| `recover` after repeated compactions of one block | Loses another block | Loses nothing |
| Stored multiples of the file's size after 13 compactions | 3 | 15 |
| Stored multiples after one compaction, in a cluster that is 97% full | 1 | 2 |
| Stored multiples 40 s after a burst of one-byte overwrites has filled the disks | 1 | 17 |

It was not kept. It brings [an earlier bug](../mount-content/overwrites-fill-degraded-cluster.md) back, in which one failed node and one busy file fill the cluster until that node returns or the file is removed.
The loss also needs the permanent loss of the two other voters before the upgrade ends.
The burst was expected to succeed with the bounds, but got `ENOSPC` in both builds. Only with the bounds did the space return.

No change can close that loss completely. A node of 0.4.0 can lead any shard until the upgrade ends. It applies its own bounds, reclaims the file of a surplus name, and keeps no copy of split entries.
To give it no leadership would stop every shard whose upgraded voter is down.
