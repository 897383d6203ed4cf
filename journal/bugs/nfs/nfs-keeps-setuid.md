# NFS keeps setuid after a call that changes nothing (open)

**Found** from a lead of the independent test of clients, which compared NFS with tmpfs.

**Symptom.** A truncation to the present size and `chown(-1, -1)` keep setuid and setgid. In 96 compared cases, the server cleared the bits after every other call, as tmpfs did.

**Why no server can fix it.** `nfs_setattr` of Linux 6.1 sends no request for these calls.

**Test.** `tests/known_bugs/suspects/nfs_keeps_setuid.py` expects the failure.

**[Controls](../../reviews/linux-controls-nfs.md).** The mode stayed 4777 after both calls with NFS-Ganesha and with knfsd too.
