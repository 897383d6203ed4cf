# A leader with an old map can leave a link unrecorded during the upgrade

**Found by** reading ([K50](../../design/link-directories.md)).

**Cause.** The controller starts the scan of the links when every *reporting* node has feature version 4. A silent replica can return with version 3, lead, and add a link behind the scan. The export in an NFS handle then decides for that file.

**Failed attempt.** The first scan also waited for every silent node that has a replica. That passed the new test, but failed `ForcedRecoveryRepeatsTheDiscardedPartOfTheScan` with three of four seeds:
the next controller leader does not know that the scan had begun, and waits for the failed one. It would need a stored mark, which is a new format before feature version 5. The change was undone.

**Test.** `KnownIssueScanWaitsForAReplicaThatCanLeadWithAnOlderMap` shows the early start, and not the unrecorded link. `fsck --repair` records such a link.

**A node of 0.3.0 during that upgrade** (K60) cannot be refused. The nodes that still run 0.4.0 accept it, and no change of this release reaches them. It is refused from feature version 4.
