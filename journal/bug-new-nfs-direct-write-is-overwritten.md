# A delayed NFS reply lowers the size after a direct write (open)

**Found** while checking the type of the change attribute against the source of Linux 6.1. 0.3.0 has it too.

**Symptom.** A process extends a file with two direct writes. A proxy delays the reply to another process's `stat` from between them until after the second.
A buffered append then overwrites the second write. With `actimeo=0` it does not.

**Cause.** A direct WRITE requests no attributes (`nfs4_write_need_cache_consistency_data`), so the client's change attribute does not rise. The delayed reply has a higher one,
and `nfs_inode_attrs_cmp` lets it pass the write's barrier, because the server declares the attribute as monotonic.

**Tried.** With the unordered type the script passes, as it does with NFS-Ganesha. That fix was undone, because it
[loses data without direct I/O or reordered replies](bug-new-nfs-open-keeps-old-size.md).

**No other numbering helps.** A server cannot know which of its replies the client has applied. If its own direct writes raised the value for a client, a delayed reply would pass an earlier one, as here.
If they lowered it, a delayed reply would pass a later one. If they kept it, `nfs_inode_finish_partial_attr_update` would apply a delayed reply after a later one and a READ (fs/nfs/inode.c:1812).
`nfs4_proc_write_setup` also gives a direct WRITE no buffer for attributes that it did not request.

**Test.** `tests/known_bugs/suspects/nfs_direct_write_is_overwritten.py` expects the failure.
