# A killed multithreaded NFS job left its lock held

**Found by** the independent retest of NFS, find 1: on 65 of 100 files, while another process of the user had them open.

**Cause.** The fix of bug 114 answered NFS4ERR_OLD_STATEID for an overtaken LOCK that the inode's shard had granted. Linux neither repeats a cancelled LOCK nor undoes a failed one.

**Fix.** The front end repeats an overtaken change itself, with new request ids. The lock state remembers up to 16 changed ranges, so a recorded change of other bytes overtakes nothing.

**Tests.** `NfsLockState.OvertakenLockSucceedsWithoutARepetitionByTheClient` and `ChangesOfDisjointRangesDoNotOvertakeEachOther` failed without the fix. The script passes: 0 of 100.

**Cost.** Three commits per repetition.

**A failed LOCK left bytes locked** until CLOSE if its repetition was denied, or if it was overtaken 64 times. The front end now restores the owner's recorded locks in that range (`UndoLockRequest`).
Meanwhile every other change of the owner counts as overtaken, so the undo cannot release a granted lock. Both `NfsDeniedLockRepetition` tests failed without that. It costs two commits, and one per restored range.

**It restored at most 959 ranges,** because a request slot has no more indexes. It now continues with the slots of the operations that the compound does not have. A compound of Linux leaves 118,784 ids, and 16,384 locks need 32,769.
One request with all ranges would need fewer commits, but a new message and a step whose work grows with the square of the locks. `DeniedRepetitionRestoresMoreRangesThanOneRequestSlotHasIndexes` fails without the fix.

**Remains.** If a client never resends a LOCK whose node failed during the undo, that owner's lock calls get NFS4ERR_DELAY until CLOSE (`KnownIssueUndoThatIsNeverResentDelaysNoLaterLock`).
Linux on a hard mount always resends it: LOCK is an asynchronous task, and a kill only sets `cancelled` (`_nfs4_do_setlk`), which prevents a restart but no retransmission.
A timeout would be wrong, because the first node may only be paused, and its late unlock would release a lock that was granted since. A later LOCK could fence that node's request ids and repeat the undo; that was not built.
