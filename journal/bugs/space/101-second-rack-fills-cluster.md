# One machine in a second rack filled the cluster

- **Found by:** the independent test of suspected bugs, find 28.
- **Symptom:** `node add` lowered `df` from 1,045 to 223 MiB, and writes failed.
- **Cause:** with two racks, every chunk needs a copy in each.
- **Fix:** `node add` refuses the first node of a rack if the capacity would fall by over 10%, unless `--new-rack` is given. Ignoring small racks was rejected, because it narrows the promise to survive a rack.
- **Test:** `GroupPlannerTest.FirstNodeOfARackIsRefusedIfItLimitsTheCapacity`. It fails with the check disabled.
- **Cost and limits:** the estimate assumes equal machines. With `--new-rack`, the capacity is still low until the rack is complete.

**Script.** It stopped at the refusal. A copy accepts that one message, and still writes 90% of the earlier capacity. It shows the bug in 0.3.0 and passes now.
