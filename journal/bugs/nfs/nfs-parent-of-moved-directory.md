# Over NFS, `..` stays the former parent after a remote move (open)

**Found by** the independent test of clients, find 4.

**Symptom.** After another client had moved a job's working directory, a write to `../result` overwrote the file in the former parent, also with `lookupcache=none,actimeo=0`.

**Why no server can fix it.** `follow_dotdot` takes the parent from the kernel's own entries, without calling the file system (Linux 6.1, fs/namei.c:1938). Only a lookup of the new path moves the entry.
Refusing the moved directory's handle would break every job inside it.

**Test.** `tests/known_bugs/suspects/nfs_parent_of_moved_directory_is_old.py` expects the failure.

**[Controls](../../reviews/linux-controls-nfs.md).** With NFS-Ganesha and with knfsd, the write also overwrote the former parent's file, and `getcwd` gave the old path.
