# A killed multithreaded NFS job left its lock held

**Found by** the independent retest of NFS, find 1: on 65 of 100 files, while another process of the user had them open.

**Cause.** The fix of bug 114 answered NFS4ERR_OLD_STATEID for an overtaken LOCK that the inode's shard had granted. Linux neither repeats a cancelled LOCK nor undoes a failed one.

**Fix.** The front end repeats an overtaken change itself, with new request ids. The lock state remembers up to 16 changed ranges, so a recorded change of other bytes overtakes nothing.

**Tests.** `NfsLockState.OvertakenLockSucceedsWithoutARepetitionByTheClient` and `ChangesOfDisjointRangesDoNotOvertakeEachOther` failed without the fix. The script passes: 0 of 100.

**Cost.** Three commits per repetition.

**Remains.** Bytes of a failed LOCK can stay locked until CLOSE in two cases: it is overtaken 64 times, or its repetition is denied because another thread has unlocked a part of its range and another owner has taken that part.
