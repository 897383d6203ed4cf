# `mount` aborted if its standard streams were closed

**Found by** the independent test of resource limits, find 15.

**Symptom.** It exited with 134 and left a dead mount.

**Cause.** Its first files got the descriptors 0 to 2, which the daemon replaces.

**Fix.** Every command opens `/dev/null` for a missing standard stream.

**Test.** `MountDaemonTest.MountsWithClosedStandardStreams` failed before the fix.
