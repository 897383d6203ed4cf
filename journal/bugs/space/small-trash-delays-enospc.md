# A trash of a few bytes delayed `ENOSPC` by minutes

**Found by** a trace of [small disks](voters-leave-too-late.md): every seed with a trash wrote nothing for 160 to 200 s.

**Cause.** Any row in the trash counted as returning space, for the confirmation of the shortage, the 16 levels and 3 minutes more.

**Fix.** Like garbage, the trash counts only from 4 MiB, the least space that makes a disk writable. It still expires early.

**Test.** `TrashTest.TrashThatCannotEndTheShortageDoesNotDelayEnospc`.

**Remains.** After a larger trash, `ENOSPC` still waits for those timers. Ending the last 3 minutes early needs a report of what the shards have not yet reclaimed; that was not tried.
