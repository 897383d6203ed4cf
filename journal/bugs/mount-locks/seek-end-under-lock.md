# A write at `SEEK_END` under a lock overwrote another mount's record

**Found by** the second independent test of clients, find 3.

**Symptom.** 75 of 90 files had `BBBB` instead of `AAAABBBB`.

**Cause.** An open or lock of a write-only descriptor did not refresh the kernel's size. A preempted `stat` then made the kernel ignore the getattr of
`lseek`.

**Fix.** Every open and lock refreshes the size.

**Test.** `MountSizeOrderTest.WriteOnlyLockHolderHasTheSizeWithoutAGetattr` failed before the fix. The report's script passes.
