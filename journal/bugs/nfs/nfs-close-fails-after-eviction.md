# After an eviction, every later `close` of a file gives `EIO` (open)

**Found by** an independent tester (a model) of histories.

**Symptom.** An evicted lock holder's `close` gives `EIO`, as it must. Each later `close` of a writable descriptor of that file on that machine does too, although its data is stored. One `fsync` of the file ends that.

**Cause** (Linux 6.1). `nfs4_file_flush` samples the write-back error of the inode (fs/nfs/nfs4file.c:133), and a sample includes an error that no `fsync` has seen. `close` never marks it as seen. No request is involved.

**Control.** knfsd gives the same errors after `expire` is written to the client's `ctl` file: 3 of 3 later closes, with all three records stored.

**Why no server can fix it.** The error ends only with an `fsync` or with the client's inode.

| Option | Why not |
|---|---|
| Accept the evicted holder's write, and discard it | Its `close` would succeed for lost data. |
| Make Linux drop the inode, by a wrong file id in the attributes of the last `CLOSE` | A concurrent `open` would keep the old inode beside a new one. Both would share one open on the server, so the `CLOSE` of either would release the other's locks. |

**Test.** `tests/known_bugs/suspects/nfs_close_fails_after_eviction.py` expects the failure. With `--control`, which adds the `fsync`, it passes.
