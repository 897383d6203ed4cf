# NFS path walks get `ESTALE` while a shot moves (open)

**Found by** the independent test of histories, find 10.

**Why no server can fix it.** After a successful LOOKUP of the new name, Linux 6.1 must move its one entry for that directory. `__d_unalias` only tries the rename mutex and the lock of the old parent, and returns `ESTALE` if
another local call holds one. The walk is repeated once. The only input of the server is the file handle. One that depended on the whole path would avoid the alias, but would change after each local rename too,
and so detach the working directories below it.

**Test.** `tests/known_bugs/history/nfs_path_walk_returns_estale.py` expects the failure, which depends on a race in the kernel of the client.

**NFS-Ganesha 4.3** with Linux 6.1 gave `ESTALE` in 7 of 20,188 opens, and reelfs in 4 of 19,418. The source is fs/dcache.c:3110-3120.
