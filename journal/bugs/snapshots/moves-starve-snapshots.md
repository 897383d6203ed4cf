# Moves on slow disks prevented every snapshot

**Found by** the independent test of large state and long queues, find 4 (`moves_starve_snapshots.py`).

**Symptom.** With syncs of 70 ms and 100 moves per second, a schedule created no snapshot in 75 s. `snapshot create` said that a shard had no leader.

**Cause.** Within the 200 ms of the suspension, every shard had to end its intents, which takes several commits, and to commit the snapshot's entry.

**Fix.** The suspension no longer waits for a disk.

- From feature version 5, the controller first has all shards refuse only new intents, until each has none. A coordinator holds back a new cross-shard attempt meanwhile. The timeout is 400 ms, and doubles with each attempt up to 1.6 s.
- A shard answers as soon as it has proposed its entry, and `LeaveBarrierRequest` waits for the commit. The entry's position defines the snapshot: all earlier changes were evaluated before the instant at which every shard was suspended,
  and all later ones after it. A leader that was deposed meanwhile fails the confirmation, as before.

The error names the step that timed out. A longer suspension in later attempts was rejected, because it would stop all changes, and for longer than documented.

**Result.** The script's first snapshot took 2 s in three runs, as in its control.

**Cost.** One more round trip per snapshot. A change that spans shards can wait for the drain's timeout and the suspension together.

**Tests.** In `SnapshotTest`: `IsCreatedPromptlyBesideMovesOnSlowDisks`, `IsConsistentIfCommitsOutlastTheSuspension`, `ShardEndsAnAbandonedSuspensionOfIntentsAndServesOtherChangesMeanwhile`.
All three fail without the fix. The first two at first did not, with simulated latencies of up to 70 and 200 ms, and now have 200 and 500 ms.
