# A shard's move to a hung disk was never cancelled

**Found by** the independent test of the replicated core, find 9. After a drain of that node, `node remove` still waited after 72 s.
[The chunk groups](../chunks/079-drained-hung-disk.md) have their own entry.

**Cause.** A move was redirected only if its destination was silent.

**Fix.** A replica that is not a voter yet is also replaced if its node is draining or dead, or if its disk is failing or has been stalled for 30 s.
A shorter stall does not restart the copy.

**Tests.** `PendingMoveTest.DrainingDestinationIsReplaced` and `HungOrFailingDestinationIsReplaced` failed with the old condition. The script passes.
