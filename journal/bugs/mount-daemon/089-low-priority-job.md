# A job that only computed blocked other users' calls

**Found by** the independent test of studio workflows, find 5.

**Symptom.** Appends and path walks took up to 14 s beside a job with `SCHED_IDLE`.

**Cause.** The mount waited until each former caller had used 1 ms of CPU time.

**Fix.** Walks no longer wait for [an expiry](../mount-names/002-cached-removed-name.md). The other waits skip a thread whose kernel stack shows that it was
preempted in user mode. An append also skips a thread whose count of completed reads in `/proc` has risen, which needs no stack.

**Test.** `MountSemanticsTest.AppendDoesNotWaitForAReaderThatOnlyComputes` failed, and
`MountSizeOrderTest.AppendDoesNotWaitForAStarvedThreadWhoseReadHasReturned` timed out, before the fix.

**Still open.** A daemon that cannot read stacks, or whose kernel is older than Linux 5.8, still waits before a relocation. Before Linux 5.7, or if it
may not trace the thread, it also waits before an append.
