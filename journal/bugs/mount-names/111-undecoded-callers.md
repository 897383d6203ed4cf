# Two equal renames both succeeded, and a 32-bit `stat` was stale

**Found by** the independent tests of mounts, find 11, and of known issues, find 25.

**Symptom.** Up to a quarter of the rounds had two winners.

**Cause.** The mount decoded 32-bit calls with the numbers of x86-64, and protected a rename only if it had recognized the call.

**Fix.** A call with a stack below 4 GiB is not decoded. For such a call, and after a failed inspection, two lookups of different names without a
getattr between them count as a rename.

**Test.** `SystemCallTest.NumberOfA32BitProgramIsIgnored` and `LookupHistoryTest.SecondNameOfOneFileGetsAnAliasWithoutAnInspection` failed before the
fix.

**Second fix.** For the numbers that a 64-bit program's `int 0x80` would confuse, the mount reads the kernel stack, and does not decode such a call.
`CallingThreadTest.CallThroughInterruptIsNotDecoded` failed without that.

**Still open.** `int 0x80` if the daemon is not root. Callers outside the daemon's PID namespace have no thread id, so their guard still assumes at
most 1 s between the lookups. `vfs_rename` succeeds without a request if both give one inode (Linux 6.1, fs/namei.c:4824). On two mounts of libfuse
3.14's `passthrough_ll`, 3,000 pairs of equal renames had 3,339 winners.

**An attempt without the timer.** A rename holds its source directory's lock during both lookups, and the invalidation of an entry takes that lock. So a found name
was kept until an invalidation in its directory had returned. A rename that was delayed for 2.5 s then lost, as it should. But during an outage those
invalidations wait and keep the device open, which makes [bug 92](../mount-daemon/092-killed-watchdog.md) certain: after a kill of the daemon's container, a caller on
Linux 6.1 stayed blocked in 2 of 2 rounds, against 0 of 2 without the change. One blocked directory would also have delayed the opens of all remotely renamed files.
The change was undone. `MountSemanticsTest.KnownIssueInvisibleRenameWithALongDelayLosesToAnEqualOne` is an expected failure.
