# An NFS `open` keeps the size from another process's earlier `open`

**Found by** the independent retest of NFS that followed the declaration of the change attribute as unordered.

**Symptom.** A process opens a file while a mount rewrites it. A second process of that machine opens it after the mount has synced, but before the first reply arrives.
It writes a header, and `lseek(SEEK_END)` then returns 4 instead of 1,000, so its append overwrites synced bytes. Latency is sufficient: the replies keep their order.

**Cause.** The first reply shows a change, so Linux 6.1 sets a barrier against all outstanding replies (fs/nfs/inode.c:2292). The second reply passes it only if the change attribute is declared
as ordered (`nfs_inode_attrs_cmp`). Otherwise it at most marks the size as invalid, and a write beyond the old size clears that mark (`nfs_grow_file`).

**Fix for NFSv4.2.** The attribute is declared as monotonic again, as in 0.3.0. `NfsOpen.ChangeAttributeIsDeclaredMonotonic` failed without the fix. The script passes, and so do those of
[the hidden remote write](nfs-write-hides-remote-write.md).

**Cost.** The unordered type prevented [a loss after direct writes](nfs-direct-write-is-overwritten.md), which 0.3.0 has too.

**With NFSv4.1,** Linux does not request `change_attr_type` (nfs4proc.c:3894), and both replies were correct when they were sent. NFS-Ganesha loses the same 4 bytes.
With `actimeo=0`, all 996 synced bytes were lost. With `lookupcache=none`, two scripts lost nothing, but `fstat` of an earlier descriptor returned the old size despite `actimeo=0`.
Omitting the size after OPEN would, by the kernel's code, leave the same loss after a `stat`.

**Fix for NFSv4.1.** `decode_fsinfo` accepts the attribute with any minor version (nfs4xdr.c:4969), so the server adds it to that reply. A kernel that lacks the attribute would fail the mount,
so only a client whose implementation id names Linux 5.14 or later gets it. `NfsOpen.OnlyRecentLinuxGetsTheChangeTypeWithMinorVersionOne` failed without the fix, and the script passes with Linux 6.1.
The cost is that of NFSv4.2.

**Remains** for other kernels, and for clients that mounted before feature version 3. `tests/known_bugs/suspects/nfs_open_keeps_old_size.py` expects the failure without an implementation id.

**The printed mount options** now include `vers=4.2`, so a mount does not fall back to 4.1.
