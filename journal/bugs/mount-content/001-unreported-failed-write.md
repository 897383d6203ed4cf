# A failed buffered write was never reported

**Found by** the independent test of file data, find 1.

**Symptom.** `cp`, `fsync` and `close` succeeded after the cluster had been full for 2.5 s, and up to half of the file was zeros.

**Cause.** The first call that returned the error consumed it. The kernel turns the error of any but the first request of a write into a short count.

**Fix.** `LostWrites` keeps a loss by inode, for all sessions of a mount. A descriptor that was writable at that time fails until it is closed. The
inode keeps the loss until those are closed and an `fsync`, a lock call, a `rename` or a `link` has returned it, or until it is truncated to 0. A
`close` is no such report, because an exit discards its result. The checker's lock workload now reopens its file after `ENOSPC`; without that, seed 9
and others failed.

**Test.** `OpenFileTest.FailedWriteFailsEveryLaterCallOfEachWritableFile` failed before the fix. The report's script passes.

**Cost.** After a failed buffered write a program must open the file again. The mount keeps one map entry for each file whose loss was never reported.
