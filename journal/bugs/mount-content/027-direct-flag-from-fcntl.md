# `O_DIRECT` from `fcntl` was ignored

**Found by** the independent test of file data, find 8; the independent test of mounts, find 8; and the independent check of histories, find 6.

**Symptom.** A returned write was lost with the daemon, and reads returned old data.

**Cause.** The flag was read only at the open.

**Fix.** `O_DIRECT` and `O_DSYNC` are taken from each request.

**Test.** `MountLostWriteTest.DirectFlagFromFcntlCommitsWritesAndBypassesCaches` failed before the fix. The reports' scripts pass.
