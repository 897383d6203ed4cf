# `link` gives `ENOENT` for a source that is replaced during the call

**Found by** the independent test of the clients. The bug is open.

**Symptom.** During 100 remote renames over the source, 45 of 1,686 links failed. On ext4, 40 of 364,181 did. NFS shows it too.

**Cause.** The kernel links the inode that its lookup has found, which has no links by then.

**Failed attempt.** Answering the first refused `FUSE_LINK` with `ESTALE`, so that the kernel repeats the lookup, left 33 failures in 1,495 links.
In a trace of one failure on Linux 7.3, the call ended after two getattrs, without a `FUSE_LINK`: `vfs_link` itself refuses an inode whose link count is 0.
A false link count in that reply would also reach a concurrent `fstat`. The kernel repeats a call only once, so a second replacement would fail in any case.

**Test.** `MountDelayedMessageTest.KnownIssueLinkFindsAReplacedSource` is expected to fail.
