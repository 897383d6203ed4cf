# `rename` and `link` published a file whose writes had failed

**Found by** the independent test of mounts, find 5, and the independent check of histories, find 5.

**Symptom.** After an expiry, a rename replaced a finished frame with an empty file.

**Cause.** The call flushed the inode in the new session, and checked only the errors of write-backs.

**Fix.** The end of a session records its buffered writes in [`LostWrites`](../mount-content/001-unreported-failed-write.md), which both calls check after their
flush.

**Test.** `MountLostWriteTest.NoCallPublishesAFileWhoseBufferedWriteWasLost` failed before the fix. The report's script passes.

**Cost.** If only `write` or `close` has returned the error, the next rename of the file fails once too.

Other clients did not know of the loss until [a later fix](other-mount-publishes-failed-write.md).
