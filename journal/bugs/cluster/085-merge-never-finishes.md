# After an outage between two merges, `node merge` never finished

- **Found by:** the independent test of the operator's tools, find 7.
- **Symptom:** Groups kept two copies on one machine, and the command waited for them to move.
- **Cause:** All rebalancing was suspended until the last merge, and only rebalancing separates copies.
- **Fix:** Only the moves by size are suspended (`rebalance_groups` with `balances_load`).
- **Tests:** `UninterruptedMergeTest.FinishesAfterALongOutageOfAMergedMachine`, which failed with the former condition restored.
- **Cost and limits:** None. `StoredChunksStayInPlace` failed for 1 of 24 seeds, because it listed the disks up to 2 s after the last merge, when rebalancing had rightly resumed. It now lists them when the last directory is adopted. At the former time, every segment must still be on its disk.

**Script.** It waited for `healthy` during the outage, but two racks of three now count as degraded. A copy waits for all replicas and copies instead. It shows the bug in 0.3.0 and passes now.
