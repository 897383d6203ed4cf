# A partition above 32,768 entries never splits (open)

- **Found by:** reading `PartitionManager`.
- **Symptom:** load on the names of one such partition stays on its shard. No answer is wrong.
- **Cause:** a split is one transaction that scans the whole partition under its lock, so its size is bounded.
- **Why it is open:** moving only the top of the range cannot compare the scan with the entry count. That comparison keeps a truncated scan from making files unreachable, as happened before 0.3.0.
  An [incremental split](../../design/directory-splits.md#a-partition-above-32768-entries-stays-whole) needs new rows and messages. Neither was built.
- **Test:** `SplitTest.KnownIssuePartitionAboveFourTimesTheEntryThresholdSplitsForLoad`.
