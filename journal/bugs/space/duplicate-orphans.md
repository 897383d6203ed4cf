# A leader change could reclaim an open file that had been an `O_TMPFILE`

**Found by** the independent test of the core, by reading. It was not seen on real processes.

**Cause.** A leader rewrites the pages of its orphan list one by one. If it fails after the list has shrunk, an inode can be on two pages. A file that was linked and unlinked during the cycle
must wait for a second cycle, and its second occurrence counted as that.

**Fix.** The next leader removes the duplicates.

**Test.** `ReplicaRowsTest.OpenFileOnTwoOrphanPagesIsNotReclaimed` stores such pages directly. Without the fix the open file gave `ESTALE`.
