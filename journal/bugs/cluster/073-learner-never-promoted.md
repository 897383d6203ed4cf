# Under load with slow syncs, a learner was never promoted

**Found by** the independent test of the replicated core, find 4. With syncs of 50 ms, a busy shard was still catching up after 90 s.

**Cause.** The learner had to have synced what was proposed one tick earlier, but it receives only committed entries. The choice of a successor used the same limit.

**Fix.** A follower is also current if it has just completed a sync and has been sent everything that it may get. Flow control then bounds its lag to 2 MiB,
however long a sync takes. A hung disk completes no sync.

**Tests.** `MembershipChangeTest.LearnerWithSlowSyncsIsPromotedUnderSteadyLoad` failed with the fix disabled. `LearnerWhoseDiskHangsIsNotPromoted` checks the opposite
case. The script passes, with a rebuild of 14 s.
