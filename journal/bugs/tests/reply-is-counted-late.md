# A test took a reply that was counted late for a cached name

**Found** in a full run of the tests on cdd1fb0c: `KernelCacheFaultTest.NoAnswerIsStale/names_test_names` reported a cached name in `test_new_name_is_not_cached_before_a_lookup_of_the_old_one_is_applied`.

**Cause.** The test counts the daemon's writes in `/proc/PID/io`. The kernel counts a reply after it has woken the caller. With `--kernel-cache-mode names`, an uncached `stat` there has five replies and a cached one four, so one late count looks like a cached name.
A first probe on idle cores never saw four. With two probes on each four cores, 304 calls in 320 repetitions of the case looked cached, and every one had five replies once no thread of the daemon was runnable.

**Fix.** If a call looks cached, the test waits for that state and counts again. In all 320 repetitions, the new check still detected the name once it was really cached.
