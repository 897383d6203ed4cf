# A shard that shrank to three voters could keep one with a hung disk

- **Found by:** a lead of the independent test of redundancy, reproduced in a planner test.
- **Cause:** the choice of the voters to drop considered only whether a node answers and is active.
- **Fix:** a voter with a stalled disk counts like a silent one.
- **Test:** `PlannerTest.ShrinkingShardDropsAVoterWithAHungDisk` failed before the fix.
