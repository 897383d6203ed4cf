# One full disk gave `ENOSPC` just after a restart

- **Found by:** the simulation, once it accepted `ENOSPC` only in a full cluster.
- **Symptom:** Two creates failed with `ENOSPC` 2 s after all nodes had restarted, although three of four nodes had space.
- **Cause:** A leader with a full disk and no healthy successor makes the client retry only if the controller has reported available space. No report counted as no space.
- **Fix:** For its first 15 s, a node without a report makes the client retry.
- **Test:** `SpaceReportTest.FullDisksCauseNoErrorBeforeTheFirstReport` failed without the fix.
- **Cost and limits:** In a full cluster, the first `ENOSPC` after a restart waits for the report. After 15 s without a controller, a shard whose replicas are all full still gives `ENOSPC`.
