# Removed racks and dead nodes misled the planner and `node add`

Found by the second independent test of the operator's tools, finds 3, 6 and 7. Each test failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a rack was retired, shards never regained five voters | `Placement` counted the racks of removed nodes | It counts those of active nodes, like the choice of the voter count | `PlannerTest.RemovedRackDoesNotPreventFiveVoters` |
| A retired rack's name bypassed `--new-rack` | The same, in `check_capacity_with_node` | Only active and dead nodes make a rack exist | `GroupPlannerTest.FirstNodeOfARackIsRefusedIfItLimitsTheCapacity` |
| A replacement at a dead node's address got the dead id, and the runbook then removed it | `add_node` took it for a repeated command | It refuses the address of a node that has served or is not active | `PlannerTest.AddressOfANodeThatHasServedIsRefusedUntilItsRemoval` |

The first two scripts pass. The third stops at the new refusal.
