# A synced store was discarded after a remote truncation and regrowth

**Found by** the independent test of suspected bugs, find 6.

**Symptom.** `msync` and `fsync` succeeded, and the file had zeros.

**Cause.** A write-back was cropped to a cached size.

**Fix.** Each write-back reads the current size. It also waits for a local `open` with `O_TRUNC`, whose truncation it could otherwise undo (a lead of
the second independent test of clients).

**Test.** `MountMappingTest.StoreSurvivesARemoteTruncationAndRegrowth` and `WriteBackDoesNotUndoATruncatingOpen` failed with the previous release. The
second did not fail with only the wait omitted. The report's script passes.

**Cost.** One read of the attributes per write-back.
