# An unlock waits for unrelated files (open)

**Found by** the independent retest of the fix for writes under a separate lock file (b828c7c).

**Symptom.** Another user had a buffered write to a shard without a majority. A killed holder's lock on an available file stayed held until that shard returned, and a local `F_SETLK` of another byte waited too.
Beside a stream at 10 Mbit/s, killed holders took 16 to 19 s to exit, instead of 0.1 s.

**Cause** (from reading). `InodeLocks::send_change` awaits `flush_writes_since` for all users' files while it holds the inode's mutex.

**Why it stays open.** No call tells the mount which files a lock protects. The same requests arrive whether the unavailable write is unrelated or is the holder's own work,
and in the second case an early release lets it overwrite the next holder's synced data. These were rejected without a trial:

- Waiting only for the holder's process or user. `flock lock sudo -u other command` and a holder that delegates to a service write under other ids, and a write-back has no caller.
- Failing the write after a timeout. That loses it, and a request that was already sent can still commit after the next holder's.
- Releasing the mutex during the wait, for calls on other bytes. The lock would still stay held. The mutex also orders an asynchronous `RELEASE` before later requests,
  and such a release can cover all bytes of an owner id that the kernel has reused.

Without the wait, the same test had 2,932 stale reads under the lock. A release now omits files that were last written before its own range was locked, which needs no guess.
The wait [also applies to shared locks](lock-file-does-not-order-writes.md).

**Test.** `tests/known_bugs/suspects/unlock_blocks_other_processes.py` expects the failure.

**No rule can separate the two cases.** Let a holder lock `L`, another process write `F` while its shard is down, and the holder unlock. If that process works for the holder, an early release lets its write overwrite the next holder's.
If it does not, the wait is needless. The mount receives the same requests in both histories, so it must wait in both, or lose data in one. A second reading found no further option for the release itself.
