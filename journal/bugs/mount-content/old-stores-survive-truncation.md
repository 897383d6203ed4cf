# Unmapped stores reappeared after `O_TRUNC`

**Found by** the second independent test of clients, find 7.

**Symptom.** On Linux 6.1, a third of a truncated and reallocated file had its old stores.

**Cause.** The kernel waits for write-backs in a truncating setattr, but not in an open. They arrived after the file had grown again.

**Fix.** The open drops the pages and waits for their write-backs before it truncates. a12b62a did that afterwards, and the second retest of file data showed that the
old pages then overwrote another mount's later write.

**Test.** `MountLateWriteBackTest.DoesNotOverwriteTheContentAfterATruncatingOpen` failed on Linux 6.1 before the fix, and
`MountDelayedMessageTest.TruncatingOpenWritesNoPageBackAfterItsTruncation` with the first order. Both scripts pass.

**Cost.** The open uploads dirty pages that it then removes.
