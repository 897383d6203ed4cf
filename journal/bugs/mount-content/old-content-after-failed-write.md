# A writer read old content after its buffered write had failed

**Found by** fsx on a cluster that had become full.

**Symptom.** In 24 runs at dadb3ca whose disk was filled, fsx reported wrong data once and a wrong size eight times. An `fsync` of each of those files then returned `ENOSPC`.

**Cause.** A read or a `stat` commits the buffered writes, and ignored their failure.

**Fix.** A read from the cluster returns that error on each descriptor that was writable at the time. In 24 more runs fsx reported no wrong data.

**Test.** `OpenFileTest.WriterDoesNotReadOldContentAfterItsBufferedWriteHasFailed` fails without the fix.

**Cost.** A program must open the file again to read what was committed. A fault in the mapping of such a descriptor raises `SIGBUS`.

**Still open.** `stat` shows the committed size (`KnownIssueSizeDoesNotShrinkBeforeAFailedWriteIsReported`). The kernel sends no handle for `fstat`, and the same request for each permission
check, so an error would keep everybody from opening or truncating the file. The size with the lost write would make readers return zeros.
