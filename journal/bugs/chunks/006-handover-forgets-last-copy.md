# A handover forgot the disk with the last copies

- **Found by:** the independent test of the operator's tools, find 13, and the independent test of repairs, find 7.
- **Symptom:** `disk remove` discarded an intact disk that was absent for 10 s. Synced files had no copy, and `status` was healthy.
- **Cause:** a handover finished when the members agreed with every reachable disk, and one source was reachable. A write needs only two of three copies.
- **Fix:** a handover that would forget an unreachable or faulty disk needs an audit, which looks up every chunk that the metadata refers to on the successor.
  A comparison with a majority was rejected: it never finishes after two losses, and it counts a disk that was emptied or restored.
  A timeout for draining disks was not added, because the audit does not depend on one.
- **Test:** `HandoverTest.AbsentDisk*` (a replaced disk, a restored disk, a snapshot, deleted files). All four failed before the fix.
- **Cost and limits:** each rebuild of copies scans the blocks of every shard at least once, and cannot finish while a shard has no leader. The scan was not timed at scale.
  Before feature version 3 only a lost majority is audited. A chunk that is committed after the scan of its shard is not covered; its former holder still hands it over if it returns.
