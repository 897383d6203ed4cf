# `fsck` reported a lost chunk as degraded

**Found by** the independent retest of ef850b8, which caused it.

**Symptom.** With three copies that are corrupt in the same blocks, the runbook's selection of `unreadable_chunk` missed the file in 2 of 2 runs.

**Cause.** `check_copies` assumed that corrupt copies can be combined, because their reports name no blocks.

**Fix.** For such a chunk, `fsck` asks the holders for their readable blocks (method 217), since its role cannot read data. The chunk is lost if too few can read a block
to which an extent refers. A holder that does not answer counts as intact.

**Tests.** The `CorruptBlockTest` cases that end in `AsUnreadable` failed without the fix. Those that end in `AsDegraded` check readable chunks.
They replace `fsck_omits_lost_file.py`, which failed on real processes at bc4610e and passed with the fix.

**First attempt.** It checked only the extents of the newest snapshot that has the chunk, and missed a block that only an older one uses.

**Cost.** Each check reads such a chunk's corrupt parts a second time. The request needs feature version 3, so the bug remains during an upgrade (`KnownIssueFsckComparesBlocksDuringAnUpgrade`).
