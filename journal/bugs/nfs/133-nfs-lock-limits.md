# Limits and their errors differ from the documents (open for NFS locks)

**Found by** the independent stress test, find 15, and the test of suspected bugs, find 34.

**`ENOSPC` instead of `ENOLCK`.** No fix is possible: neither `nfs_errtbl` nor `nfs4_map_errors` of Linux 6.1 maps a status to `ENOLCK`.
`tests/known_bugs/suspects/nfs_lock_limit_returns_wrong_error.py` expects the failure.

**1,024 lock owners and open owners per machine and file.** One row has them all and is rewritten by each change, and CLOSE has 10 bits of request id for its unlocks. Raising only the limit was tried, and fails: at 7,168 owners the row had 399 KB, and each LOCK took 21 ms of CPU time in a simulated cluster, against 1.8 ms on average for the first 1,024.
One machine could then stall its home shard. Another layout was not tried.
`NfsLockState.KnownIssueOneClientHasMoreThan1024LockOwners` expects the failure. docs/nfs.md states both limits.

**A move across exactly 4,096 levels** got `ENAMETOOLONG`, because the walk counted its starting directory. It now counts parent pointers.
`ContentionTest.DirectoryMovesAcrossAtMost4096Levels` failed before the fix.

NFSv4 in Linux 6.1 returns `ENOLCK` only before it sends a request (fs/nfs/nfs4proc.c:7609, :7613), and turns an unknown status into `EREMOTEIO` (nfs4xdr.c:7593).

**Numeric metric labels** (from the test of the status page) now come from the request's type when its handler is registered. `ReportNamesTest.MethodsBetweenNodesHaveNames` failed before.

**[Controls](../../reviews/linux-controls-nfs.md).** A proxy before NFS-Ganesha replaced the status of a LOCK with each of 115 values. None gave `ENOLCK`. The limit of 1,024 owners is this server's own.
