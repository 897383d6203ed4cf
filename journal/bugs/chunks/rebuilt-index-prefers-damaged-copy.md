# A rebuilt index preferred a damaged duplicate

**Found by** [reading](../../reviews/storage-leads.md), and then shown in the simulation. It was not run on real processes.

**Symptom.** A disk had two copies of a chunk. After a rebuild of its index, reads got a checksum mismatch although one was intact.

**Cause.** The copy that was replayed last replaced the other without a check.

**Fix.** Recovery skips a duplicate that fails its checksums while the indexed copy passes them.

**Test.** `ChunkStoreTest.RebuiltIndexPrefersTheIntactOneOfTwoCopies` failed without the fix. A punched duplicate takes the same path, and has no test.

**Cost.** Recovery reads each duplicate, such as a relocated chunk whose location was not flushed.
