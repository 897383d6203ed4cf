# Reads of lost stripes blocked during a handover

- **Found by:** the third independent test of the operator's tools.
- **Symptom:** reads of lost files gave `EIO`, but blocked once a node had been added.
- **Cause:** a leaving member answered a transient error for a missing chunk, because the reader may not know its successor. That handover never ends.
- **Fix:** the error says that the disk is leaving. A reader that has asked the successor counts the chunk as missing. Repairs use the same reader.
- **Test:** `HandoverTest.ReadsOfLostStripesFailDuringAHandover` failed without the fix. The report's script passes.
- **Review:** a suspected false `EIO` was not confirmed. A disk deletes a live chunk only once its map no longer lists it as leaving, and it reads that map after the miss.
  After a second handover, a reader with the old map gets a transient error from the first successor. `ChunkMaintenanceTest.ReaderThatMissedASecondHandoverDoesNotCountAChunkAsMissing` checks that.
  On eight real nodes, all 44,448 reads during three additions and three drains were correct.
