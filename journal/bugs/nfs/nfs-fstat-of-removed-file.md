# NFS `fstat` gives `ESTALE` for an open file that another machine has removed

**Found by** the independent test of clients, find 1.

**Symptom.** The first `fstat` that reads the attributes again succeeds, and every later one fails, so `cat` refuses the descriptor. Reads and writes work.

**Cause.** glibc 2.36 calls `newfstatat` with an empty path. That walk reaches `nfs_lookup_verify_inode`, which refuses a link count of 0 (Linux 6.1, fs/nfs/dir.c:1566). The `fstat` system call succeeds.

**Why 0.4.0 did not fix it.** The server has two inputs to that check. Both were judged from the source, and not run.

| Option | Why not |
|---|---|
| Report one link, or omit the attribute | A program that checks `st_nlink` after locking a file would silently rely on a removed one. |
| Set `OPEN4_RESULT_PRESERVE_UNLINKED` | Linux would remove its own open files instead of renaming them (fs/nfs/dir.c:2497). Reopening such a temporary file through `/dev/fd` [would then fail](131-nfs-reopen-of-removed-file.md), even with one machine. |

**Fix.** From feature version 4, OPEN sets that flag. `fstat` then failed on 0 of 4 descriptors instead of 4. What remained was to choose who may open an inode without links.

| Who may | Result |
|---|---|
| Nobody | A program cannot reopen its own removed temporary file. |
| Any client that has it open | NFS-Ganesha and knfsd allow at least that, and both lose a write to a republished name. |
| The client that removed it, while it has it open | By the source, a second mount of that machine still has the name cached, and would write into the removed inode. |
| **The same, after one refusal per open owner** | Chosen. `nfs4_file_open` drops a cached name after `ESTALE`, and `do_filp_open` repeats an open through `/proc` twice. Each mount has its own owners. |

The orphan row names the remover, in the commit of the removal. A mark in the client's opens would have needed a lookup before each REMOVE, and a second commit.

**Cost.** One session id per orphan row. An `O_PATH` descriptor no longer keeps a file that its machine has opened earlier and then removes, and a removed temporary file no longer outlasts an expiry as `.nfsXXXX`.
In return, `rm -r` of a directory with an open file succeeds.

**Remains.** If one mount removes a file that another mount of that machine has open, and the second caches names, one of two simultaneous opens by one user can reach the removed inode.
A kernel that does not know the flag keeps the bug.

**Tests.** `nfs_fstat_of_replaced_file_is_stale.py` fails with 0.4.0. `NfsOpen.OnlyTheRemoverReopensAFileWithoutLinksAndOnlyWhileItIsOpen` failed without the first refusal.
`NfsVersionTest.RemovedOpenFileIsReachedByItsDescriptorButNotByItsName` checks the kernel's part.
