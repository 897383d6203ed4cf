# `ENOSPC` beside two silent nodes and a full one

**Found by** the simulation, with seed 7200696.

**Cause** (from reading). A silent node's space counts by its last report, which a new controller leader lacks. Of five nodes, it then counts three, and one of those is full.

**Fix.** None. Two were rejected without a trial:

- Withholding a 0 while a node has never reported would disable the cluster's limit for as long as one node of three is down.
- Assuming that such a node has space would admit writes to a full cluster. Both could replace a temporary error by an exhausted reserve.

A safe fix stores each node's space in the controller's shard.

**Test.** `FullDiskTest.KnownIssueTwoSilentNodesBesideAFullOneCauseNoError`.

**Fixed** by [the admission point](../../design/space-admission.md), which counts the space that is about to return. The test is now a regression test.
