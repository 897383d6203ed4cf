# A mount whose home shard is lost cannot write to recovered shards (open)

**Found by** the independent retest of [the expiry of sessions in a recovery](bug-new-recover-discards-locks.md), which caused it.

**Symptom.** After a recovery from one of four nodes, 3 to 6 of 16 mounts blocked in `write` or `fsync`, in 3 of 3 runs.

**Cause** (from reading). `fence_home_shard` never ends for a home shard without a survivor, so `check_recovery_fence` refuses its sessions.

**Fix.** None was tried. The fence stays, because two mounts can hold one lock without it.

**Test.** `tests/known_bugs/recovery/lost_home_shard_blocks_mount.py` expects the failure.
