# With a trash, a full cluster took 5 minutes to report `ENOSPC` (partly fixed)

**Found by** `scripts/check-promises --trash-retention 86400 --rate 0 DIRECTORY fill_disks`.

**Cause.** Three timers ran in turn: 30 s to confirm the shortage, up to 80 s for the 16 levels, and 3 minutes for the reclamation, however soon that had ended.

**Fix.** Each leader reports whether a complete cycle of its reclaimer has begun and ended since its last expiry. The third wait ends 6 s after all have, once the trash is empty.
Waiting until a shard has no orphan would not do, because writers that fail remove their files.

**The other two timers stay.** Until they end, the cluster cannot know whether the shortage lasts or how much of the trash is enough. It can then only refuse a write for which it may have space, delete files that it may not need to, or wait.

| Attempt | Result |
|---|---|
| Nodes report refused writes. Those shorten the confirmation to 3 s, and expire a trash of at most 10% of the capacity at once (dc4d9310). | `ENOSPC` in under 25 s in the simulation. A review rejected it: another program's temporary file and one writer emptied the trash, which cannot be undone. |
| The same, but 3 s only if the growth of the stored bytes explains half of the lost space | Under 25 s, and under 55 s beside another program. It still deletes more than the writes may need, on an estimate, so it was not kept. |

**Cost.** One field of feature version 5.

**Tests.** `TrashTest.FullClusterReportsEnospcOnceItsTrashIsReclaimed`, and `TransientShortageExpiresNothingWhileAWriteWaits` against the first attempt.
The first failed in a build without the fix.
