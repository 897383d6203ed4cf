# `SIGQUIT` and `SIGABRT` did not end a waiting call

**Found by** the independent test of mounts, find 13.

**Symptom.** Callers still waited after 15 s, also for `SIGTERM` after a handled signal.

**Cause.** The kernel does not turn these signals into `SIGKILL`, for which the mount looked.

**Fix.** Any pending signal with a fatal default action counts, unless the thread is traced or the kernel has chosen another thread for it.

**Test.** `MountSemanticsTest.FatalSignalEndsReadsThatWaitForAQuorum` failed before the fix. The report's script uses `mkdir`, which [no signal
ends](bug-010-killed-change-same-mount.md) now. With `stat` it fails before the fix and passes after it.

**Still open.** By reading: a read through the page cache in a process with several threads, for which the kernel sends no interrupt.
