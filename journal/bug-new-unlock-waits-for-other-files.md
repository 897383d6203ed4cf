# An unlock waits for unrelated files (open)

**Found by** the independent retest of the fix for writes under a separate lock file (b828c7c).

**Symptom.** Another user had a buffered write to a shard without a majority. A killed holder's lock on an available file stayed held until that shard returned, and a local `F_SETLK` of another byte waited too.
Beside a stream at 10 Mbit/s, killed holders took 16 to 19 s to exit, instead of 0.1 s.

**Cause** (from reading). `InodeLocks::send_change` awaits `flush_writes_since` for all users' files while it holds the inode's mutex.

**Fix.** None was tried. Flushing only the files that the lock's user has written would narrow it. The earlier fix stays, because without it the same test had 2,932 stale reads under the lock.

**Test.** `tests/known_bugs/suspects/unlock_blocks_other_processes.py` expects the failure.
