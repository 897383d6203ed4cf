# NFS `open` gives `ESTALE` while another machine keeps replacing the name (open)

**Found by** the independent test of clients, find 2: 127 of 13,648 and 9 of 15,080 opens by eight processes, at 150 to 220 renames per second. A later run had none in 13,382.

**Cause.** From the source, not traced. Linux opens a cached name by handle, and the server refuses a file without links. `do_filp_open` makes three attempts (Linux 6.1, fs/namei.c:3865).
Each is by handle if another process has cached the name again.

**Why it is not fixed.** Accepting the handle would [read old content and lose writes](131-nfs-reopen-of-removed-file.md). Making Linux open by name does not help,
because `nfs4_file_open` fails the attempt in the same way if it gets another inode.

**Test.** `tests/known_bugs/suspects/nfs_open_of_republished_name_is_stale.py` expects the failure, which depends on a race.
