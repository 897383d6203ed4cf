# With a trash, a full cluster took 5 minutes to report `ENOSPC`

**Found by** `scripts/check-promises --trash-retention 86400 --rate 0 DIRECTORY fill_disks`.

**Cause.** Three timers ran in turn, whether or not they could help: 30 s to confirm the shortage, 80 s for the 16 levels, and 3 minutes for the reclamation.

**Fix.**

| Timer | Now |
|---|---|
| Confirmation | 3 s if the capacity is 0 and a node reports a refused write. Without writers it is still 30 s. |
| Levels | While writes wait, a trash of at most a tenth of the capacity expires at once. A lasting shortage would take eight ninths of it anyway. A larger one keeps its levels, each of which lets writers progress. |
| Reclamation | Each leader reports whether a complete cycle of its reclaimer has begun and ended since its last expiry. The wait ends 6 s after all have, and after 3 minutes at most. |

| Option, not built | Why not |
|---|---|
| `ENOSPC` at once | A burst would fail although the trash has space for it. |
| A short confirmation without writers | Another program's temporary file would empty the trash of an idle cluster. |
| A level from the size of the deficit | The reported size shrinks with each expiry, so the level would feed itself. |
| Wait until the shard has no orphan | Writers that fail remove their files, so that might never happen. |

**Cost.** If another program fills every disk for more than 3 s while clients write, the trash yields, where it had survived for 30 s. Two fields of feature version 5.

**Test.** `TrashTest.FullClusterReportsEnospcOnceItsTrashIsReclaimed`.
