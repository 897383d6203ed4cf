# A timeout of a reclaim removes the fence

**Found by** an independent tester (a model) of the NFS front end, find 6.

**Symptom.** A node failed for 20 s during the reclaims of an expired machine with `timeo=14`. The former holder then overwrote 2 of 400 locked files.

**Cause.** A reclaim times out also on a hard mount. Linux then lets requests run with the state ids of the ended client, and opens a file anew after `NFS4ERR_BAD_STATEID`.

**Fix.** From feature version 5, the purge records each open for writing of a locked inode in the reclaim table. I/O and `LOCK` with that state id get `NFS4ERR_IO`.
`READ` does too, because its recovery would also open the file for writing.

That left 1 of the 400 files. `nfs4_open_reclaim` clears the state's flags before it sends, so the open whose reclaim has timed out writes with the anonymous state id.
The machine's anonymous `WRITE`, `ALLOCATE` and `DEALLOCATE` of such an inode are now refused too.

`NFS4ERR_BAD_STATEID` had also been what started Linux's state manager again. Without it, the machine would not finish its reclaims, and new opens would get `NFS4ERR_GRACE` for ever.
That reply now sets `SEQ4_STATUS_CB_PATH_DOWN_SESSION`, which starts the manager.

| Option | Why not |
|---|---|
| A hash of the client in the state id | Only 32 bits are free, and they must also keep successive opens apart. It would not tell a reader's open from a writer's. |
| Refuse every unknown state id of a fenced inode | A request that races with an unlock has one too, and Linux must be able to repeat it. |

**Test.** `NfsReclaim.OldStateIdOfALockedFileCannotBeRecovered` fails without the fix.

**Cost.** One row for each such open and inode, for seven days, and one read for each request with an unknown state id. An anonymous write asks the home shard, as every other write does.

**Remains.** After such a timeout, an open is not fenced beyond the table's limits, or once the same user has opened the file anew, because Linux shares their state.
`ftruncate` of the one open whose reclaim timed out equals a truncation by path, and is not refused.
