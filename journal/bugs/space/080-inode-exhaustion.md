# A disk without free inodes made its node allocate memory without a bound

- **Found by:** the independent stress test, find 3.
- **Symptom:** The node grew by up to 250 MiB/s, and stayed full after the inodes had returned.
- **Cause:** Each failed `Resume` of RocksDB allocates a memtable, and only free bytes limited the attempts. The disk's usage ignored inodes.
- **Fix:** `Resume` is called only after four probe files could be written. A disk with fewer than 16 free inodes reports no available bytes.
- **Tests:** `RocksDbStoreTest.RetriedFlushSucceedsAfterADiskHasInodesAgain`, which failed without the fix.
- **Cost and limits:** `EDQUOT` was not tested.
