# A frame was replaced with the file of a dead daemon

**Found by** reading, during [an earlier fix](other-mount-publishes-failed-write.md).

**Symptom.** A daemon was killed with a buffered write. The writer ignored `ENOTCONN` from `close` and exited with 0. Another mount's rename replaced the frame with the empty file.

**Cause.** Only the daemon knew of the write, so nothing stored a loss mark.

**Fix.** The supervisor [stores the marks](../../design/loss-marks.md#the-marks-of-a-dead-daemon) before it lets `close` return.

**Tests.** `MountLossMarkTest.NoFrameIsReplacedWithTheFileOfADeadDaemon` was an expected failure. `DeadDaemonMarksNoSyncedFile` kills the daemon directly after an `fsync`.
`MarkTableTest` covers an export's client that writes through a supplementary group, a pending mark, and a full table.

**Cost.** 56 bytes of shared memory per file with a buffered write. After the death of a daemon that has one, `close` waits for a new session and for that file's shard, for at most 5 minutes.
