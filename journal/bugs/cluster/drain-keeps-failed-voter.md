# A drain keeps a voter that has just failed, and drops a working one

- **Found by:** seed 9509106 of the simulation at 110e0ef. It has not been shown on real processes.
- **Symptom:** two shards and the controller had no leader 127 s after the last fault, although all five nodes answered. `status` said that they waited for node 3.
- **Trace:** node 1 lost power at 0.502 s, and node 0 was drained at 0.507 s. Four machines give a shard three voters. The three groups kept nodes 1 and 3, and committed the transition
  without node 1. Node 3 lost its disk at 1.077 s, and node 1 returned unverified. Three of the five old voters were verified, but only one of the three new ones.
- **Cause:** `Balancer::shrink_sets` takes a node for working until its last report is 4 s old, and `find_removable_voter` requires only that a healthy majority remains.
  Three voters then wait, as documented, because one is gone and another has rebooted.
- **The injector** also exceeds its own budget here: `is_survivable` allows a lost disk beside a reboot for five voters, and `drain_while_repairing` then reduces them to three.
  It is unchanged, so other seeds can fail in this way.
- **Remedy:** `reelfs recover --lost-node N --accept-data-loss`.
- **Two fixes** were rejected without a trial. Both only shorten the exposure, because the same failures just after the transition cause the same wait.
  - The leader could postpone the transition until every remaining voter is healthy. But `move_sets_off_full_nodes` replaces no voter of a changing shard, so a full voter that acknowledges nothing would block both changes for ever.
  - The controller could use the leader's view of its followers. That is up to 1 s old, and the drain came 5 ms after the failure.
- **Fix:** after a map that lowers the voter count, the controller plans nothing until every node has reported again or its last report has expired. A node that failed before the drain is
  then silent, and is dropped first. A new leader of the controller needs no state for this, because it has only newer reports.
  Waiting for reports of that map version was rejected: a node that reports but cannot apply the map would stop all planning.
- **Cost:** planning pauses for up to 4 s, once per decrease.
- **Unchanged:** a node that fails after its next report counts as a failure of a cluster with three voters.
- **Test:** `ShrinkingShardTest.SurvivesRebootAndDiskLossDuringDrain` failed before the fix. `SurvivesRebootAndDiskLossWithoutDrain` is its control.
