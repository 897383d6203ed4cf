# `fsck` kept reporting deleted files, and did not name the others

**Found by** two independent testers (models) of the operator's tools.

**Symptom.** With the trash on, damaged files stayed findings after their deletion, without a path. Of 1,200 lost files, `fsck` named 1,000, and after their deletion still not the other 200.

**Cause.** A file in the trash counted as live, and the first 1,000 findings of any kind displaced all others.

**Fix.** Lost data and mixed content of a file in the trash are only counted, unless a snapshot has the chunk. After `undelete` they are findings again. Missing copies of such a file are still findings.
The limit applies to each kind, and not to the two kinds that name damaged files. The simulation's checks also require that the new count is 0.

**Tests.** `TrashTest.FsckCountsADamagedFileSeparatelyWhileItIsInTheTrash`, `FsckTest.LimitOfFindingsOmitsNoDamagedFile`, and `trash_keeps_lost_data_findings.py`, which was an expected failure.

The unit tests above failed in a build without the fix.
