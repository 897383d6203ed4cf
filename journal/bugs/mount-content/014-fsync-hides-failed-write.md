# `fsync` succeeded after the failed write of another descriptor or mapping

**Found by** the independent test of file data, find 10, and the independent test of suspected bugs, find 7.

**Symptom.** `sync FILE` exited with 0 although no byte was stored.

**Cause.** Only descriptors that were open for writing during the failure saw it.

**Fix.** `fsync` of any descriptor checks [`LostWrites`](001-unreported-failed-write.md). A failed write-back is recorded there, and the kernel
gets success: after an error it would omit the next FLUSH, which releases POSIX locks.

**Test.** `OpenFileTest.FsyncOfAnyFileFailsWhileTheFailedWriterIsOpen`, `FailedWriteOfAClosedFileFailsOneFsyncUnlessTheFileWasEmptied` and
`MountLostWriteTest.LostStoreFailsRenamesUntilItsDescriptorIsClosed` failed before the fix. The reports' scripts pass.
