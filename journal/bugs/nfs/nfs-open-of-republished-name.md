# NFS `open` gives `ESTALE` while another machine keeps replacing the name (open)

**Found by** the independent test of clients, find 2: 127 of 13,648 and 9 of 15,080 opens by eight processes, at 150 to 220 renames per second. A later run had none in 13,382.

**Cause.** From the source, not traced. Linux opens a cached name by handle, and the server refuses a file without links. `do_filp_open` makes three attempts (Linux 6.1, fs/namei.c:3865).
Each is by handle if another process has cached the name again.

**Why it is not fixed.** Accepting the handle would [read old content and lose writes](131-nfs-reopen-of-removed-file.md). Making Linux open by name does not help,
because `nfs4_file_open` fails the attempt in the same way if it gets another inode.

**Test.** `tests/known_bugs/suspects/nfs_open_of_republished_name_is_stale.py` expects the failure, which depends on a race.

**[Controls](../../reviews/linux-controls-nfs.md).** NFS-Ganesha fails more often, but knfsd did not fail, so this stays a known issue of reelfs. knfsd accepts the handle of a removed inode that is still open,
which is also why it loses the write. These narrower forms of that were judged, and not built. Each is exact with `lookupcache=none`, which a server cannot detect.

| Accept the handle, for reading only | On a mount that caches names |
|---|---|
| If the client has the file open | A renderer that reloads a republished texture silently gets the old one. |
| Within 1 s of the removal, or of the file's last write | The same, if it is told of the new version at once. |
| Within 1 s of another refusal | The same for the second of two republished files. |

Each trades a rare error, which a repetition cures, for old content without an error.

**Why no rule is exact.** Let the name have the files A, B and C in turn, and let the server have refused A. An `OPEN` of B is then either the repetition of that call, for which B is a right answer,
or the first attempt of a call that began after C was published, for which it is old content. Both have the same owner, handle and time, because the owner is the user and not the call.
So even the narrowest form, which accepts only a file of the same name that was replaced after a refusal, answers one of the two wrongly. Refusing both is the only reply that never returns old content.
