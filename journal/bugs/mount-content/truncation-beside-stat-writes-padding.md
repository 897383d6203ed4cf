# A truncation beside a `stat` wrote zeros over another mount's append

**Found by** an independent tester (a model), in the test of [an attempt for a dirty page's padding](dirty-page-exposes-padding.md). The build before that had it too.

**Symptom.** A mount had a dirty page of a file of 10 bytes, another appended 90, and the first truncated to 50. Beside a `stat`, open or lock, bytes 10 to 49 became zeros in 10 to 23% of the rounds.

**Cause.** The other call had seen 100 bytes, so the truncation counted as a shrink. After a shrink the kernel's size is unknown, and the write-back was therefore not told where the padding begins.

**Fix.** The mount then retrieves that page. The kernel crops a retrieval to its size, so the length shows where the padding begins.
A second version counter, as the tester proposed, would not cover a real shrink within the page.

**Test.** `MountDelayedMessageTest.TruncationBesideAStatWritesNoPaddingBack` failed without the fix. The tester's script passes.

**Cost.** One retrieval for such a truncation.

## A shrink to an earlier page

**Found by** reading. The retrieval showed nothing if another client had shrunk the file to an earlier page, and then extended it again.

**Fix.** If the file can have dirty pages, the daemon then reads the kernel's size through its own mount point, with `AT_STATX_DONT_SYNC`.

**Test.** `TruncationAfterARemoteShrinkAndRegrowthWritesNoPaddingBack` failed without the fix on Linux 6.1, and so also runs in the guest. The development machine's 7.3 passed it before.

**Cost.** Such a truncation opens the file by its handle, and can wait for the root's shard.

**Remains**, by reading, for a daemon without `CAP_DAC_READ_SEARCH` or with a detached mount point. Its other way to the file is a lookup, which can wait for the root's lock, whose holder can wait for this file's.
