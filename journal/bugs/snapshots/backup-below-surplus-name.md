# A backup omitted a change below a surplus name

**Found by** reading, and shown by an independent tester (a model) in 3 of 3 runs.

**Symptom.** `recover` was interrupted before its repair, so a directory had two names. The backup of the next snapshot exited with 0, and had a new frame under only one of them.

**Cause.** `snapshot diff` finds the paths of a changed inode through its parent pointer and link rows. Nothing points to a surplus name.

**Fix.** A snapshot records that no repair was pending at its instant. Without that record, in a cluster that has ever been recovered, the comparison lists the whole tree.
The record is positive, so that snapshots of earlier releases count as unrepaired. Surplus names can form a cycle, which now fails the comparison instead of being listed for ever.

**Test.** `FsckRepairTest.DiffOfASnapshotFromBeforeTheRepairFindsChangesBelowASurplusName` fails without the fix. The tester's script passes.

**Cost.** One field per snapshot, of feature version 5. A recovered cluster lists its whole tree in each backup until its upgrade is complete.
