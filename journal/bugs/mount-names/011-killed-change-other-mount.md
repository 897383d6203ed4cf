# A killed change on a mount destroyed another mount's later frame

**Found by** the independent test of known issues, find 2.

**Symptom.** TCP delivered an `unlink` or `rename` after its process had been reaped. The new test covers buffered writes too.

**Cause.** No fence of one mount delays another.

**Fix.** The call [returns only with its reply](010-killed-change-same-mount.md). The report's script waits for the exit during the outage, so a
copy of it restores the network if the job is still there. That copy fails before the fix and passes after it.

**Test.** `MountSemanticsTest.KilledChangeDoesNotDestroyAnotherMountsLaterFrame` failed before the fix.

**After the daemon's death.** The kernel then ends the call at once. Its request stayed in the socket of a paused node, or was retransmitted after a network
failure, and started late. Outgoing connections now close with a reset, which discards their unacknowledged output, and a node reads nothing from a
client that has closed its connection. `MountBlockedJobTest.NoUnreadChangeAppliesAfterTheDaemonHasDied` failed before. This costs one `poll` per read from a client.

A change that a node had read before the reset could still commit, until [a later fix](change-after-daemon-death.md).

**Still open.** That remains after `umount -f`. Stores to a mapping without a descriptor are committed after the exit.

An exit sends no request that the mount could delay. In Linux 6.1, `fuse_vma_close` starts the write-back, `fuse_writepages_send` ends it after copying the pages, and
`fuse_file_release` is asynchronous. With libfuse's `passthrough_ll` example stopped, such a process is reaped too, and its store arrives later. Linux 7.3 waits.
