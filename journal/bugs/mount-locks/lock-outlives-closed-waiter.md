# A POSIX lock outlasted its process after its descriptor was closed during the wait

**Found by** an independent tester (a model), in find 10 of the mount's test.

**Symptom.** One thread waited in `F_SETLKW` on an inherited descriptor, and another closed that. The call gave `EBADF`, and other mounts could not get the lock even after the process had exited.

**Cause.** The flush precedes the grant. The kernel then removes the lock only from its own table, and sends no release while the parent shares the open file.

**Fix.** If the handle has had a close during the call, the mount reads the call's descriptor from `/proc`. If that is closed, it undoes the grant and returns `EBADF`, as the kernel would.
Failing the call after every close was not built, because the close of a duplicate must keep the wait.

**Test.** `MountLockFileTest.CloseOfAWaitersOwnDescriptorUndoesItsPosixLock`.

**Remains.** The lock still stays if the daemon cannot inspect the caller, or if the descriptor's number has been reused for the same file.
