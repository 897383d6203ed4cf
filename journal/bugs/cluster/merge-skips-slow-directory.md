# A merge skipped the import of a slow former directory

- **Found by:** the independent retest of storage, find 1.
- **Symptom:** the first read of the former data directory took 1.5 s, and another machine rebooted. Half of the shards then had no leader, with all nodes running.
- **Cause:** `find_former_directory` took a timeout of 1 s, or any error, for the absence of a former directory.
- **Fix:** it has no timeout and repeats failed reads, until it has found the former directory or identified every data disk.
- **Test:** `ReplicaImportTest.StalledOrUnreadableFormerDirectoryIsAwaited`, which failed in both modes before the fix.
  The fixture of the tests with a late former directory now shows an empty mount point instead of `EIO`, since the start waits for the latter.
- **Cost:** a node with an empty data directory and a hung or unreadable data disk does not start until that disk works or its path is deleted from `data_disks`. The log says so.
- **Still open:** a former directory that is not mounted, or whose manifest is damaged, means a start as after a disk loss. An empty mount point cannot be told from an unformatted disk.
