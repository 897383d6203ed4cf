# A mount whose home shard was lost could not write to recovered shards

**Found by** the independent retest of [the expiry of sessions in a recovery](recover-discards-locks.md), which caused it.

**Symptom.** After a recovery from one of four nodes, 3 to 6 of 16 mounts blocked in `write` or `fsync`, in 3 of 3 runs.

**Cause.** `fence_home_shard` never ends for a home shard without a survivor, so `check_recovery_fence` gave its sessions a transient error for ever.

**Fix.** `recover` stores the shards without a survivor in the cluster map. A recovered shard answers their sessions with `kSessionExpired`, and the mount creates a session on another shard.

**Rejected.** Logging all session ids of that shard as expired would make its sessions useless for ever, if its disks are found again. Expiring them after a timeout would also hit new sessions during a failover.

**Test.** `RecoveryPlanTest.SessionOfAHomeShardWithoutASurvivorExpiresAtItsNextWrite` failed without the fix. It replaces the report's script, in which
no mount blocked any more. 3 or 4 of 16 got `EIO`, and wrote successfully after they had closed and opened the file.

**Cost.** Such a mount learns of the expiry from its first change of a file, which fails with `EIO`.

**Remains.** By reading, the locks of these sessions are never released, and NFS clients of that shard wait, like all calls that [need a lost shard](recover-without-survivor.md).
This fix also made [new locks of these sessions permanent](lock-after-recover-stays-held.md).

**Fixed from feature version 4** by [a new design](../../design/chunk-labels.md). The expected failures named above became regression tests.
