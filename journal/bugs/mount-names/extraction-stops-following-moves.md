# After a large extraction, working directories stopped following moves

**Found by** the independent test of mounts with ordinary programs. 1634120 has it too.

**Symptom.** After `tar x` of 2,200 unrelated directories, a job's working directory did not follow a remote move. 75 s later, its write to `../result` overwrote the file of the former parent.

**Cause.** `MoveWatcher` had one limit for working directories and all other references without a handle. `tar` sets the mode of each directory through an `O_PATH` descriptor, which evicted the job's watch.

**Fix.** `chdir` and `fchdir` have generations of their own.

**Cost.** A mount can keep about 4,096 names leased instead of 2,048.

**Test.** `MovedDirectoryTest.WorkingDirectoryFollowsAfterManyPathDescriptors` failed 15 of 15 runs before the fix, and none of 20 after it. The report's script passes.

**Still open** for callers that the daemon cannot inspect, as the independent test of this fix found: their `chdir` looks like any other call. No fix was tried.
`tests/known_bugs/suspects/uninspected_job_stops_following_moves.py` is an expected failure.

**Fixed in 0.5.0.** The mount now checks the parent [in each path walk](../../design/parent-in-path-walk.md), so only `getcwd` of an idle process needs the watch. The script is a regression test.
