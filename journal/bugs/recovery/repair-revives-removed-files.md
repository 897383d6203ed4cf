# The repair of `recover` undid later removals

**Found by** an independent tester (a model) of the operator's tools: 74 and 77 of 100 files that a client had removed after the recovery existed again, and 66 and 68 of 100 renames of new files gave `ENOENT`.

**Cause.** The home shard of a directory lost its split, so each old name existed twice: there, and in a partition on an intact shard.

- Both copies served. Cached layouts and the hints of clients are corrected only by `kWrongShard`, which such a partition never returns.
- The repair took the second copy for the lost name of a file without links, and reconnected it.

**Fix.** A lane uses no layout from before the map's `recovery_nonce`, and no hint of a client until the repair has ended. The nonce is enforced before any shard is recovered, and the home shard gives no layout in between.
So only the home shard's layout routes requests. The repair does not reconnect a file without links through entries that no lookup could read.

If such an entry is the new name of a rename whose source was discarded, the removal of the old name now deletes the file. Clients saw only that name, so the result equals that of a rename that was discarded whole.

| Option, not built | Why not |
|---|---|
| No changes until the repair ends | It takes minutes, and cannot end while a shard has no survivor. |
| A row for each name that is removed meanwhile | It costs every removal, and needs a purge. |

**Cost.** Until the repair ends, the first request of a lane for a split directory goes to its home shard.

**Test.** `DiscardedSplitTest.RepairKeepsTheChangesSinceTheRecovery`.

The test failed in a build without the change of the repair, and the tester's script passes.

**Remains.** If the file got a second link after the discarded split, its count stays 1, and the repair can restore the removed name instead of that link: 39 and 48 of 99 names in a retest.
Recording the link id of such a removal would fix it; that was not tried.
