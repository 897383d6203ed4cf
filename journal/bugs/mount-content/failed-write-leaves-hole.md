# A failed write left zeros below later writes

**Found by** reading, during [an earlier fix](102-sequential-writer-shows-zeros.md). An independent tester (a model) of mounts reproduced it.

**Symptom.** After its export had been read-only for a moment, a sequentially written file of 16 MiB had 13 MiB of zeros.

**Cause.** `WriteBuffer` recorded the loss, and then sent the rest of the segment and all later ones.

**Fix.** A failure discards every write of the file that no request carries yet. Each descriptor that wrote one fails anyway. Discarding only the segments that must follow the
failed one would keep more of a file that is reported as lost, and would send each of them to a cluster that has just refused one.

**Test.** `OpenFileTest.FailedWriteLeavesNoHoleBelowLaterBufferedWrites` failed before the fix. The report's script passes.

**Cost.** None for a write that succeeds.
