# NFS `fstat` gives `ESTALE` for an open file that another machine has removed (open)

**Found by** the independent test of clients, find 1.

**Symptom.** The first `fstat` that reads the attributes again succeeds, and every later one fails, so `cat` refuses the descriptor. Reads and writes work.

**Cause.** glibc 2.36 calls `newfstatat` with an empty path. That walk reaches `nfs_lookup_verify_inode`, which refuses a link count of 0 (Linux 6.1, fs/nfs/dir.c:1566). The `fstat` system call succeeds.

**Why it is not fixed.** The server has two inputs to that check. Both were judged from the source, and not run.

| Option | Why not |
|---|---|
| Report one link, or omit the attribute | A program that checks `st_nlink` after locking a file would silently rely on a removed one. |
| Set `OPEN4_RESULT_PRESERVE_UNLINKED` | Linux would remove its own open files instead of renaming them (fs/nfs/dir.c:2497). Reopening such a temporary file through `/dev/fd` [would then fail](131-nfs-reopen-of-removed-file.md), even with one machine. |

**Test.** `tests/known_bugs/suspects/nfs_fstat_of_replaced_file_is_stale.py` expects the failure.
