# Rebuilds and compaction gave `ENOSPC` in a cluster with space

- **Found by:** a scripted test under other random schedules (the first two causes), and the third independent test of the operator's tools.
- **Causes:** a former member sent the chunks that a successor was fetching, so both were stored. A full disk paused for 15 s after a large deletion. One compaction pass could copy until nothing was available.
- **Fixes:** a former member leaves a successor to fetch from the other members. A disk that is low on space compacts within a second of a large deletion. A pass ends after a quarter of the available space.
- **Tests:** `HandoverTest.FormerMemberDoesNotSendTheChunksThatASuccessorFetches`, `SmallSimulatedDiskTest.FullDiskIsCompactedSoonAfterALargeDeletion` and `CompactionDoesNotTakeAllAvailableSpace`.
- **Limit:** a segment whose garbage is already punched is still compacted.
