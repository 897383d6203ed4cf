# Reads returned zeros after a truncation

**Found by** the independent test of file data, find 7, and the independent test of suspected bugs, find 24.

**Symptom.** A new descriptor read zeros after a remote truncation beside a local appender, and a process after its own `ftruncate` beside readers.

**Cause.** An append in flight, or a raise for a reader, restored the kernel's old size.

**Fix.** The refresh of a file with a writer starts with a setattr, which waits for the inode lock. An append that ends below the kernel's offset
records the shrink. A raise uses the newest size, and a truncation discards it or waits for it.

**Test.** `MountSizeOrderTest.OpenAfterARemoteTruncationReadsNoZerosBesideAnAppender` and `RaiseForAReaderDoesNotFollowALocalTruncation` failed before
the fix. The reports' scripts pass.

**Still open.** As documented, a read through an older descriptor after a remote truncation, or during a local one, can return zeros:
`fuse_read_update_size` ignores a short reply then. `tests/known_bugs/stress/zeros_after_remote_truncation.py` shows it, in 178 of 2,400 reads.
