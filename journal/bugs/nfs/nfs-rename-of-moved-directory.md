# NFS `rename` gives `ESTALE` for a directory that another machine has moved (open)

**Found by** the independent test of clients, find 8.

**Symptom.** A machine that knew `work/shot` cannot rename `review/shot` to `final/shot` until another call, such as `stat`, has looked that path up.

**Why no server can fix it.** Linux 6.1 looks the source up while it holds the rename mutex (fs/namei.c:5021). `__d_unalias` needs that mutex to move the old entry, and returns `ESTALE` (fs/dcache.c:3117).
The server sees only a successful LOOKUP. A [handle that depends on the path](139-nfs-walk-during-move.md) would detach working directories.

**Test.** `tests/known_bugs/suspects/nfs_rename_of_moved_directory_is_stale.py` expects the failure.

**[Controls](../../reviews/linux-controls-nfs.md).** The second move gave `ESTALE` with NFS-Ganesha and with knfsd too.
