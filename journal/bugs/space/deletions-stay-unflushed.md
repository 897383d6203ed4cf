# Nodes that restarted every few seconds flushed no deletion

**Found by** `ReclamationTest.GarbageIsBoundedWhileAllNodesLosePowerRepeatedly` with other seeds. With 1 of 40, garbage grew through seven restarts.

**Cause.** The compactor's passes, which make deletions durable, came after 3 s and 9 s of uptime. That the deletions followed the first pass is inferred from their doubled count.

**Fix.** After the first pass, the pause is a third of the uptime, up to the period.

**Cost.** About six more passes after a start.
