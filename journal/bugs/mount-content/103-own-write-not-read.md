# A process read old data after its own write

**Found by** the independent test of mounts, find 6.

**Symptom.** 19 of 70,194 reads, while other processes opened and read the file.

**Cause.** The kernel unlocks the pages of a write before it sends the request. Another thread dropped and read them in between.

**Fix.** Before its reply, a write drops the part of its range that another thread has read since the previous write.

**Test.** `MountSplitWriteTest.WriterReadsItsWriteAfterAnotherThreadHasRefilledThePage` pauses the write with userfaultfd. Before the fix it failed on
Linux 6.1, where the guest test runs it, and passed on 7.3 for a reason that I did not find. The report's script passes.

**Cost.** Such a range is read again.

**Still open.** The limit of [the wait for a locked page](023-appended-bytes-become-zeros.md).
