# Returning disks copy the chunks of failed writes

**Found by** the independent test of the [rebuild of uncommitted chunks](rebuild-skips-uncommitted-chunks.md), which caused it.

**Symptom.** After [a waiting write had filled the last disk](../space/waiting-write-fills-last-disk.md), the two returning disks filled too, in 5 of 5 runs.
An empty cluster gave `ENOSPC` for about 35 s instead of about 10 s, and then recovered by itself.

**Cause.** A first comparison cannot tell an abandoned chunk from one that will be committed.

**Fix.** None was tried. The earlier fix stays, because without it synced data is lost.

**Test.** `tests/known_bugs/recovery/waiting_write_fills_last_disk.py` shows the trigger, and prints the use of the returned disks.

**Fixed** with its trigger: a waiting write no longer leaves a chunk for each retry.
