# An NFS lock holder uses the size from another process's earlier `stat` (open)

**Found** while investigating a lead of the second independent test of clients: SQLITE_CORRUPT, once in 4,847 transactions with `nconnect=4`, on a database that was intact afterwards.

**Symptom.** A proxy delays the reply to a `stat` until another client has extended the file and a local process has locked it. `lseek(SEEK_END)` then returns the old size (10 of 10), so an append overwrites the other client's bytes.
With `noatime`, SQLite reports that error (3 of 3). Without `noatime` it did not, so this is only a possible cause of the lead. SQLite's load on two guests and a mount had no error in 4,566 transactions with 36 faults.

**Why no server can fix it.** A lock marks the attributes as invalid (fs/nfs/file.c:787 of Linux 6.1), but sets no barrier. The earlier reply then makes them valid again (inode.c:1776, :2126).
That reply was correct when it was sent, and a server cannot see when the calling thread applies it.

**NFS-Ganesha 4.3** with Linux 6.1 gives the same SQLite error (3 of 3).

**Test.** `tests/known_bugs/suspects/nfs_lock_holder_uses_old_size.py` expects the failure.

**The printed mount options** [avoid it](../../design/nfs-mount-options.md). The script's case `printed_options` fails with those of 0.4.0, and passes now.
