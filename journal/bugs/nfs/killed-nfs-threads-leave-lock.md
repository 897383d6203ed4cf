# A killed multithreaded NFS job left its lock held

**Found by** the independent retest of NFS, find 1: on 65 of 100 files, while another process of the user had them open.

**Cause.** The fix of bug 114 answered NFS4ERR_OLD_STATEID for an overtaken LOCK that the inode's shard had granted. Linux neither repeats a cancelled LOCK nor undoes a failed one.

**Fix.** The front end repeats an overtaken change itself, with new request ids. The lock state remembers up to 16 changed ranges, so a recorded change of other bytes overtakes nothing.

**Tests.** `NfsLockState.OvertakenLockSucceedsWithoutARepetitionByTheClient` and `ChangesOfDisjointRangesDoNotOvertakeEachOther` failed without the fix. The script passes: 0 of 100.

**Cost.** Three commits per repetition.

**A failed LOCK left bytes locked** until CLOSE if its repetition was denied, or if it was overtaken 64 times. The front end now restores the owner's recorded locks in that range (`UndoLockRequest`).
Meanwhile every other change of the owner counts as overtaken, so the undo cannot release a granted lock. Both `NfsDeniedLockRepetition` tests failed without that. It costs two commits, and one per restored range.
It restores at most 959 ranges. If a client never resends a LOCK whose node failed during the undo, that owner's lock calls get NFS4ERR_DELAY until CLOSE.
