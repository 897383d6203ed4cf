# Two firewalled nodes of five are never declared dead

**Found by** the independent test of the fix for one firewalled node.

**Symptom.** After two firewalled nodes were added to three, one failure left 4 of 10 shards without a leader, in 2 of 2 runs.

**Cause.** `UnreachableNodeDetector` marks no node while more than a third are unreachable, because too few may remain for their copies. The new shards keep both as voters.

**Fix.** With five reporting nodes the limit is two. They tolerate two failures, and the other three can hold every copy.
A limit of any minority was rejected without a trial: five of twelve nodes may hold five fragments of a stripe, which is readable only while their old connections are used.

**Remaining.** Larger shares. [Nodes with old connections](firewalled-node-keeps-its-copies.md) were fixed later.

**Tests.** `FirewalledNodeTest.TwoOfFiveAreDead` failed before the fix. `tests/known_bugs/recovery/two_firewalled_nodes_stay_active.py` runs real processes.
