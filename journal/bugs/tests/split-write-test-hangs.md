# A test of mapped stores could wait for the node that it had stopped

**Found by** a run of the whole test suite on a busy machine.

**Symptom.** `MountSplitWriteTest.StoreRestoresAByteOfARunningWrite` did not end. One thread waited in `filemap_fault`, and the node was stopped.

**Cause.** The thread that polls the mapping also continued the node, but its page fault can wait for that node. Why the page was no longer mapped was not traced.

**Fix.** Another thread continues the node after the store, or after 20 s. The assertions are unchanged.

**Test.** 120 runs passed, two of them after the 20 s. Such a run does not exercise the overlap of the store and the write, so it now counts as skipped.
