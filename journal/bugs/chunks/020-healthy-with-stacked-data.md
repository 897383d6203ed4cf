# `status` was healthy while one rack held too much

- **Found by:** the independent test of repairs, find 6.
- **Symptom:** after a rack had returned, `status` was healthy, and the loss of another rack made every file unreadable.
- **Cause:** `status` never examined the spread. The returning disks deleted the fragments that would have restored it.
- **Fix:** `status` is degraded while shards, copies or stripes are less spread than the active and dead machines allow. A returning disk deletes nothing while its node is dead, and
  rejoins the groups that need it at once. Rebalancing tries every member of such a group, also during a merge.
- **Test:** `HandoverTest.HealthyClusterSurvivesARackAfterAnotherHasReturned`, which failed before the fix.
- **Cost and limits:** a cluster whose rebuild had to stack data stays degraded until the dead nodes return, or are replaced or removed.
