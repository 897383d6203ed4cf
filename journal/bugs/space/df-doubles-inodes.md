# `df -i` shows twice the number of inodes

**Found** in [the run at full size](../../performance/full-size.md): 80 million for 45 million files.

**Cause.** The controller divided the size of the metadata by 150 bytes, so inline data and long names counted as inodes.

**Fix.** The leader of the root's shard keeps the root's [total](../../design/usage-and-quotas.md) in memory, and adds it to its node's report. That needs no request, unlike [the first attempt](../../design/log-size.md#the-other-findings-of-that-run).
Without that leader the controller keeps its last value. The estimate remains until the usage has been counted, so before feature version 5 and during a recount.

**Test.** `NodeTest.UsageCountsInodesWhateverTheirSize`, formerly an expected failure. It also restarts all nodes.
