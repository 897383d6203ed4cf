# A job that only computed blocked other users' calls

**Found by** the independent test of studio workflows, find 5.

**Symptom.** Appends and path walks took up to 14 s beside a job with `SCHED_IDLE`.

**Cause.** The mount waited until each former caller had used 1 ms of CPU time.

**Fix.** Walks no longer wait for [an expiry](bug-002-cached-removed-name.md). The other waits skip a thread whose kernel stack shows that it was
preempted in user mode.

**Test.** `MountSemanticsTest.AppendDoesNotWaitForAReaderThatOnlyComputes` failed before the fix.

**Still open.** A daemon that cannot read stacks, or whose kernel is older than Linux 5.8, still waits before an append or a relocation.
