# A draining node that fails was never declared dead

**Found by** [reading](../../reviews/storage-leads.md), and then shown in the simulation. It was not run on real processes.

**Symptom.** The node stays `draining`. Its data is rebuilt and its removal succeeds. By reading, `compute_repair_priority` counts its copies as survivors, so the rebuild has the priority of a drain.

**Cause.** A node has one state, and a dead node becomes active when it returns. Declaring it dead would cancel its drain.

**Fix.** From feature version 5 it becomes dead with `NodeInfo::resumes_drain`, and draining again when it returns. `node resume` and `node remove` clear that.

**Tests.** `MembershipTest.FailedDrainingNodeIsDeclaredDead` was an expected failure. `DrainContinuesWhenADeadNodeReturns` checks the return.
