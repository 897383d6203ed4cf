# Readers of a sequentially written file got zeros

**Found by** the independent test of studio workflows, find 3.

**Symptom.** `tail -f` and `rsync --append` on another mount copied up to 1.5 MB of zeros.

**Cause.** A full piece was committed before the smaller range below it.

**Fix.** Sealing a piece seals everything below it. A segment waits for each earlier one that extends the file below its end.

**Test.** `DataPathTest.SequentiallyWrittenFileNeverHasAHole` and `OpenFileTest.GrowingFileIsCommittedInAscendingOrder` failed before the fix. The
report's script passes.

**Cost.** One slow upload delays the commit of later ones. Without uploads, as at feature version 1 or after a refused commit, a growing file has one
write of 1 MiB in flight instead of 16.

A write that failed still left a hole below later ones, until [a later fix](failed-write-leaves-hole.md).
