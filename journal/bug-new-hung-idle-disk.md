# A hung data disk that nobody uses counts as healthy (open)

- **Found by:** the second independent retest of storage, find 3. The released build has it too.
- **Symptom:** all I/O of one disk hung for 40 s. `status` was healthy, and `disk safe-to-stop` accepted a second disk of the same groups. A client's write to the disk ends that.
- **Cause:** the periodic read of the label uses a new `Disk`, which the store's monitor does not time.
- **Test:** `tests/known_bugs/maintenance/hung_idle_disk_is_healthy.py` expects the failure.
- **No fix was tried.** A real disk's label probably comes from the page cache, so a fix needs a probe that reaches the device.
