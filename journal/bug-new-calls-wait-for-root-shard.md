# Calls on a healthy shard wait for the root's shard (open)

**Found by** an independent test of clients.

**Symptom.** With the root's shard paused, a read after a remote truncation blocked in 3 of 3 runs. A lock call after a remote size change,
beside a pending `mkdir` in the root, blocked in 2 of 2. 1634120 has the bug too.

**Cause** (from reading). be8ba94 does not cover these two cases.

**Fix.** None was tried.

**Test.** None.
