# `fsck` reported a lost chunk as degraded

**Found by** the independent retest of ef850b8, which caused it.

**Symptom.** With three copies that are corrupt in the same blocks, the runbook's selection of `unreadable_chunk` missed the file in 2 of 2 runs.

**Cause.** `check_copies` assumed that corrupt copies can be combined, because their reports name no blocks.

**Fix.** For such a chunk, `fsck` asks the holders for their readable blocks (method 217), since its role cannot read data. The chunk is lost if too few can read a block
to which an extent refers. A holder that does not answer counts as intact.

**Tests.** The two `CorruptBlockTest` cases that end in `AsUnreadable` failed without the fix. The other two check that readable chunks stay degraded.
`tests/known_bugs/storage/fsck_omits_lost_file.py` is the reproduction on real processes.

**Cost.** Each check reads such a chunk's corrupt parts a second time. The request needs feature version 3, so the bug remains during an upgrade.
