# Two short stalls of a slow disk made its node dead

- **Found by:** the second independent test of the core, find 3. The fix of bug 8 introduced it.
- **Symptom:** a metadata disk with syncs of 50 ms stalled twice for 2.5 s, one dead node timeout apart. The node was rebuilt elsewhere.
- **Cause:** the controller kept the time of the first stall for as long as the disk was slow.
- **Fix:** it forgets a failure after 10 s without another report of it.
- **Test:** `DiskFailureTest.SlowDiskStaysFailedOnlyWhileItsStallsRecur` failed before the fix. The tester's script passes.
