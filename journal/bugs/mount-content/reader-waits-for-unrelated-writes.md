# The release of a shared lock waits for unrelated writes

**Found by** the independent test of the [flush before a shared lock ends](../mount-locks/lock-file-does-not-order-writes.md), which caused it.

**Symptom.** Beside four streams on its mount, a read-only SQLite query took 11 to 18 s at 100 Mbit/s and 2.5 to 5.6 s at 1 Gbit/s, instead of 0.2 s, on a loaded machine.
At 100 Mbit/s, inserts on another mount failed with "database is locked" in 2 of 2 runs.

**Cause.** Each query releases two shared ranges, and each release commits the streams' backlog.

**Why the wait stays.** It is [the wait of exclusive locks](../mount-locks/unlock-waits-for-other-files.md). Without it, a write under a shared lock can overwrite the next holder's data, which is worse.

**Test.** `tests/known_bugs/suspects/reader_waits_for_unrelated_writes.py` was an expected failure. It passes since [the upload window](../../design/lock-covers-other-files.md#the-upload-window) has shortened the backlog.
