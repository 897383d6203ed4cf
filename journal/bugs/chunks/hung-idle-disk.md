# A hung data disk that nobody used counted as healthy

- **Found by:** the second independent retest of storage, find 3. The released build has it too.
- **Symptom:** all I/O of one disk hung for 40 s. `status` was healthy, and `disk safe-to-stop` accepted a second disk of the same groups.
- **Cause:** the periodic read of the label used a new `Disk`, which the store's monitor did not time. A status request ignored the timeout of that read, which the page cache could also answer.
- **Fix:** a status request drops the cached label first. If the read takes over 2 s, the disk is reported as slow until it returns.
  The monitor times each poll from its second second on, so a hung disk becomes stalled, and later dead.
  For a busy machine, both limits exceed those that other disk operations already have (0.5 s, and 1 s on data disks).
- **Tests:** `DataDiskCommandTest.HungIdleDiskDegradesTheStatus` and `DataDiskTest.StatusReadsTheLabelFromTheDevice` failed without the fix. The tester's script passes.
- **Cost and limits:** one device read per data disk and `status`, which waits up to 2 s. The periodic poll still reads the cached label, and a drive can answer from its own cache.
  The hangs were injected into system calls; no device was made to hang.
