# `RWF_NOAPPEND` appended

**Found by** the independent test of file data, find 13.

**Symptom.** `pwritev2` at offset 0 added to the end.

**Cause.** `fuse_write_flags` passes the flags of the descriptor, and of those of the call only `O_SYNC` and `O_DSYNC`.

**Fix.** For each append the mount reads the caller's system call in `/proc`.

**Test.** `MountOpenFilesTest.NoAppendFlagWritesAtItsOffsetExceptThroughAsynchronousIo` failed before the fix. The report's script passes.

**Cost.** One read of `/proc` per append.

**Still open.** For `io_submit`, io_uring and callers that cannot be inspected, which that test shows. The offset is no evidence: a true append also
has an old one after another client's append.

On Linux 7.3, libfuse's `passthrough_ll` example appends even for `pwritev2`. Linux 6.1 refuses the flag.

**Attempt.** A build took a write for `RWF_NOAPPEND` if it began below the end of the previous one, and the mount had seen no shrink since. Beside opens with `O_TRUNC`, it wrote
527 of 12,000 true appends at their offsets, because the kernel applies such an open without the inode lock, at any time after the reply. It was not kept.
