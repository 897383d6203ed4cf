# A draining node that fails is never declared dead (open)

**Found by** [reading](../../reviews/storage-leads.md), and then shown in the simulation. It was not run on real processes.

**Symptom.** The node stays `draining`. Its data is rebuilt and its removal succeeds. By reading, `compute_repair_priority` counts its copies as survivors, so the rebuild has the priority of a drain.

**Cause.** A node has one state, and a dead node becomes active when it returns. Declaring it dead would cancel its drain, so a fix needs a new field in the map.

**Test.** `MembershipTest.KnownIssueFailedDrainingNodeIsDeclaredDead`.
