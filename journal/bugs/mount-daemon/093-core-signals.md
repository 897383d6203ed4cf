# `SIGQUIT` and `SIGABRT` did not end a waiting call

**Found by** the independent test of mounts, find 13.

**Symptom.** Callers still waited after 15 s, also for `SIGTERM` after a handled signal.

**Cause.** The kernel does not turn these signals into `SIGKILL`, for which the mount looked.

**Fix.** Any pending signal with a fatal default action counts, unless the thread is traced or the kernel has chosen another thread for it.

**Test.** `MountSemanticsTest.FatalSignalEndsReadsThatWaitForAQuorum` failed before the fix. The report's script uses `mkdir`, which [no signal
ends](../mount-names/010-killed-change-same-mount.md) now. With `stat` it fails before the fix and passes after it.

**Threads.** The kernel sends no interrupt for a read-ahead. The mount now fails those of a thread that waits for a page while such a signal is pending. The
kernel repeats the read synchronously, and interrupts that if the signal is for this thread.
`MountBlockedJobTest.CoreSignalEndsABufferedReadOfAProcessWithThreads` failed before the fix.

**Still open.** Threads whose `wchan` the daemon cannot read.
