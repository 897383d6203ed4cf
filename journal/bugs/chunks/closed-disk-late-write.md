# A closed disk's late write damaged the reopened disk

- **Found by:** the third independent test of the operator's tools, as a lead from the code. It was reproduced in the simulation only.
- **Symptom:** a failed check ended the node, or a chunk that the index listed was truncated.
- **Cause:** the reopened disk replayed a batch whose sync was still running. The closed store then read the new index rows, or removed its batch.
- **Fix:** a closed index refuses reads too, and its batch stays.
- **Test:** `ChunkStoreTest.LateWriteOfAClosedStoreKeepsTheBatchThatItsSuccessorHasReplayed` failed without either part.
