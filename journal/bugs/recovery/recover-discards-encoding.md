# `recover` lost files that had only been encoded meanwhile (partly fixed)

**Found by** the third independent test of the operator's tools, by reading, and then shown in the simulation.

**Symptom.** A file that the survivor had completely, and that nobody changed afterwards, returned `EIO`.

**Cause.** The recovery discarded the encoder's commit. The survivor's extents named copies that had been deleted after it.

**Fix.** The encoder starts no rewrite while a member of its shard is unreachable.

**Test.** `BackgroundEncoderTest.FileSurvivesARecoveryFromAReplicaThatWasStoppedAfterItsWrites` failed without the fix.

**Cost.** New data of that shard stays in three copies, and on flash, until the member returns or is replaced. Overwritten parts of chunks stay allocated as long.

**Remains.** A survivor that had already been replaced (`KnownIssueFileSurvivesARecoveryFromAReplacedReplica`). Protecting it would keep every old chunk for as long as a dead node may return.
Rewrites in progress, hung disks and compactions were [fixed later](recover-from-hung-replica.md).

**Fixed from feature version 4** by [a new design](../../design/chunk-labels.md). The expected failures named above became regression tests.
