# A delayed NFS reply lowers the size after a direct write (partly fixed)

**Found** while checking the type of the change attribute against the source of Linux 6.1. 0.3.0 has it too.

**Symptom.** A process extends a file with two direct writes. A proxy delays the reply to another process's `stat` from between them until after the second.
A buffered append then overwrites the second write. With `actimeo=0` it does not.

**Cause.** A direct WRITE requests no attributes (`nfs4_write_need_cache_consistency_data`), so the client's change attribute does not rise. The delayed reply has a higher one,
and `nfs_inode_attrs_cmp` lets it pass the write's barrier, because the server declares the attribute as monotonic.

**Tried.** With the unordered type the script passes, as it does with NFS-Ganesha. That fix was undone, because it
[loses data without direct I/O or reordered replies](bug-new-nfs-open-keeps-old-size.md).

Without delayed replies, and beside three processes that opened the file, a busy guest lost data in 316 of 1,646 rounds of direct and buffered writes with the monotonic type.
With the unordered type it lost none of those, but 7 of 311 rounds of the other case. The retest of NFS found that declaring the type for NFSv4.1 had brought this loss there too.

Two more attempts failed. Replacing older attributes with those of the last direct write still lost 1 to 5%, because Linux applies replies in any order.
Omitting the change attribute after every direct write left old pages in a second mount of that machine.

**Fix.** Linux treats a reply without that attribute as unordered. GETATTR omits it while the client's direct write is running or is the last change, and belongs to its only open of the file.
Linux drops its pages after a direct write by itself (fs/nfs/direct.c:693). This applies to Linux 5.14 and later, if it has mounted under feature version 3.

**Tests.** `NfsDirectWrite.ChangeAttributeIsOmittedUntilTheClose` and `LaterChangesAreReported` failed without the fix. `tests/known_bugs/suspects/nfs_direct_write_is_overwritten.py` now passes.
With NFSv4.1 and 4.2, none of 14,154 rounds lost data, and none of 1,079 of the other case.

**Cost** (not measured). Such a GETATTR also asks the home shard, and Linux sends more of them. As beside a buffered writer, Linux keeps its cached extended attributes
if its own write follows another machine's change.

**Remains** if another user or mount of that machine has the file open, or if the delayed reply is a listing or reports a change other than a direct write through this node.
The script's case `second_user` expects the failure.
