# `fsck` reports a readable last copy as lost

**Found by** [reading](../../reviews/storage-leads.md), and then shown in the simulation. It was not run on real processes.

**Symptom.** The only copy of a chunk was corrupt beyond the file's size. The file was readable, but `fsck` reported `unreadable_chunk`.

**Cause.** It examined the blocks only if there was a spare copy or fragment.

**Failed attempt.** bd960eb examined them without one too. That [hid lost snapshot data](fsck-omits-lost-snapshot-data.md) and
[left the cluster degraded](lost-data-procedure-never-finishes.md), so it was undone.

**Test.** `CorruptBlockTest.KnownIssueFsckIgnoresAnUnreferencedCorruptBlockOfTheLastCopy`.

**Fixed from feature version 4** by [a new design](../../design/chunk-labels.md). The expected failures named above became regression tests.
