# A cached directory stayed writable after its export had become read-only

**Found** in the review of the kernel cache as the default. It was in the known issues.

**Symptom.** With attribute timeouts, `access(W_OK)` of a directory succeeded for up to 6 s after `export add` had returned.

**Cause.** The kernel answers from the cached mode. The mount asked every 5 s whether the export was writable, and nothing waited for that.

**Fix.** No attribute timeout outlasts the last check by more than `kWriteAccessLifetime`, and a command that can have made an export read-only waits for that long, which costs it 8 s.
See the [alternative](../../design/kernel-cache.md#the-stale-access).

**Test.** `CachedDirectoryIsNotWritableWhenTheExportCommandReturns`.

**A hole in the fix.** [A tester](../../reviews/checked-mode.md) exported a renamed directory read-only at its new path. That restricts the mounts of the former path, but the command compared only paths and did not wait.
It now compares the roots too. `CachedDirectoryIsNotWritableAfterAnExportAtItsNewPath` tests that.
