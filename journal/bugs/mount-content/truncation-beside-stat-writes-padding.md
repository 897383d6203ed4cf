# A truncation beside a `stat` wrote zeros over another mount's append

**Found by** an independent tester (a model), in the test of [an attempt for a dirty page's padding](dirty-page-exposes-padding.md). The build before that had it too.

**Symptom.** A mount had a dirty page of a file of 10 bytes, another appended 90, and the first truncated to 50. Beside a `stat`, open or lock, bytes 10 to 49 became zeros in 10 to 23% of the rounds.

**Cause.** The other call had seen 100 bytes, so the truncation counted as a shrink. After a shrink the kernel's size is unknown, and the write-back was therefore not told where the padding begins.

**Fix.** The mount then retrieves that page. The kernel crops a retrieval to its size, so the length shows where the padding begins.
A second version counter, as the tester proposed, would not cover a real shrink within the page.

**Test.** `MountDelayedMessageTest.TruncationBesideAStatWritesNoPaddingBack` failed without the fix. The tester's script passes.

**Cost.** One retrieval for such a truncation.

**Remains**, by reading. The kernel's size stays unknown if another client has shrunk the file to an earlier page, and then extended it beyond that size, before the truncation.
