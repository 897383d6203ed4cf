# A drain counted a dead node

- **Found by:** the independent test of the operator's tools, find 10.
- **Symptom:** the drain was accepted, and a snapshot then did not survive two machines.
- **Cause:** the check used the machines by which the code is chosen, which include dead ones.
- **Fix:** only active nodes that answer count. If a node fails after the drain was accepted, the moves that would endanger stripes wait, and `node remove` says why.
- **Test:** `HandoverTest.DrainDoesNotCountADeadMachine`, which failed before the fix.
- **Cost and limits:** a replacement must run before the node that it replaces can be drained.
