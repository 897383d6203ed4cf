# Two firewalled nodes of five are never declared dead (open)

**Found by** the independent test of the fix for one firewalled node.

**Symptom.** After two firewalled nodes were added to three, one failure left 4 of 10 shards without a leader, in 2 of 2 runs.

**Cause.** `UnreachableNodeDetector` marks no node while more than a third are unreachable, because too few may remain for their copies. The new shards keep both as voters.

**Fix.** None was tried. Stopping the firewalled nodes avoids it.

**Test.** `tests/known_bugs/recovery/two_firewalled_nodes_stay_active.py` is an expected failure.
