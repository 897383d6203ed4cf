# An unlock waited for writes that followed its call

**Found by** the independent test of the clients. [The fix for separate lock files](lock-file-does-not-order-writes.md), b828c7cc, caused it.

**Symptom.** Beside 64 writers on a link of 100 Mbit/s, an unlock took 23 to 25 s and a SQLite commit 46 to 52 s. Readers on other mounts got "database is locked".

**Cause.** `Session::flush_writes_since` flushed one inode after another, so each flush included what had been written during the earlier ones.

**Fix.** All flushes start at once.

**Test.** `SeparateLockFileTest.ReleaseDoesNotWaitForWritesThatFollowItsCall` failed without the fix. In one run each of the report's script, the unlock fell from 18.7 s to 0.77 s
and the commit from 50 s to 2.9 s, and the reader had no more errors.

**Cost.** None is known. [The wait for earlier writes](unlock-waits-for-other-files.md) remains: before b828c7cc the two times were 0.02 s and 0.4 s.
