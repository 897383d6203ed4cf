# A shard that was added after an expiry accepted the expired session

**Found by** the model of [the expiry in two phases](../../design/lock-covers-other-files.md#expiry-in-two-phases), and then shown in the simulation.

**Symptom.** A session expired, and its lock went to another. Until the next broadcast of its home shard, it could still change the files of a shard that was added afterwards.

**Cause.** The home shard confirms an expiry when all existing shards have fenced the session. Nothing ordered that fence before the opening of a later shard.

**Fix.** After it has committed a map with new shards, the controller reads the expired sessions of every home shard, and fences them on the new shards. It opens a shard only afterwards.
A session that expires after that read is covered by the confirmation, which counts the shards of the committed map. Nothing is stored: the controller's next leader repeats the copy.

`tests/models/two_phase_expiry.py` finds the rules safe and free of deadlock in 1,710,784 states. It finds a violation if the shard opens without the fences, if the read precedes the creation of the shard,
and if a home shard answers between its forced recovery and the end of its sessions.

| Option, not built | Why not |
|---|---|
| The new shard refuses each session until it has asked its home shard, as after a forced recovery | Calls to an open shard would wait for another shard. |
| The controller waits for the broadcasts of the home shards | Each new shard would open several ticks later in a large cluster. |

**Tests.** `AddedShardFenceTest` delays the broadcasts beyond its end, and fails without the fix. `PlannerTest.AddedShardOpensOnlyWithTheFencesOfExpiredSessions` covers the wait.

**Cost.** One method of feature version 5, and up to one log entry per home shard on each new shard. While a home shard lacks a majority, new shards get no directories and do not move.

**Remains.** Below feature version 5 there is no copy (`KnownIssueAddedShardRefusesAnExpiredSessionDuringAnUpgrade`). A controller of the older release can lead until the upgrade ends, and opens shards without it.
