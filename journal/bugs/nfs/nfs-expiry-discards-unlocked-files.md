# An NFS expiry discarded two kinds of unlocked file

**Found by** an independent tester (a model) of the operator's tools.

**Symptoms.** A temporary file that was created before one expiry and removed after it gave `ESTALE` after the next.
An `O_RDWR` descriptor of another user's file lost its buffered data if the owner had run `chmod 600` since the `open`.

**Causes.** A [temporary file](nfs-temporary-file-ends-with-expiry.md) was one whose remover was its creator, but a machine has a new client id after each expiry.
A reclaim's row proved the open for writing, but not that for reading.

**Fixes.** [The machine's row](nfs-lock-without-row-is-not-fenced.md) lists its last 16 ended clients, and a file that one of them has removed counts as temporary too.
The row of an inode says whether it was open for reading. Skipping the check without that would let a machine read a file that it may only write.

**Tests.** `NfsReclaim.FileRemovedBetweenTwoExpiriesOutlastsTheSecond` and `OpenForReadingAndWritingOutlastsAChangeOfMode` fail without the fixes. The tester's script passes.
`ModeOfAnOpenFileDoesNotPreventItsReclaim` asserts that nothing proves a right to read, so its first open is now only for writing.

**Remains.** A file that was open only for reading has no row, so its descriptors fail after such a `chmod` and an expiry. No data is lost then.
