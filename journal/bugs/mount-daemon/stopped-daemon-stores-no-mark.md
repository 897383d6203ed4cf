# A daemon that was stopped during an outage stored no loss mark

**Found by** an independent tester (a model), in find 1 of the test of histories.

**Symptom.** After SIGTERM and 30 s without the cluster, the writer's `close` failed. The writer ignored that, and another mount's `rename` replaced a frame with its incomplete file. SIGKILL was safe.

**Cause.** The orderly stop ended the supervisor, which would have stored [the marks](../../design/loss-marks.md#the-marks-of-a-dead-daemon). It also refused each new `close` at once, and one that failed skipped its mark.
And a supervisor gave up when the connection ended.

**Fix.** If a mark is left after the attempt to close the session, or a fence after its failure, the daemon detaches its mount point and exits as if it had crashed.
Until then `close` and `fsync` wait while any write is uncommitted. The supervisor goes on after an unmount.

**Tests.** `MountLossMarkTest.NoFrameIsReplacedWithTheFileOfADaemonThatHasStoppedInAnOutage`, `CloseDuringAStopWaitsForTheBufferedWrite` and `MarkOfADeadDaemonIsStoredAfterAForcedUnmount` failed without the fix. The tester's script passes.

**Cost.** After such a stop, the writers' `close` can wait for 5 more minutes, and the supervisor remains for that time.

**Remains.** `umount -f` fails every call at once, so a `rename` can precede the mark. A service manager that kills the supervisor too prevents the mark.
