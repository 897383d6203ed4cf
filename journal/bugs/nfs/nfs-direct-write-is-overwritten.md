# A delayed NFS reply lowers the size after a direct write (open)

**Found** while checking the type of the change attribute against the source of Linux 6.1. 0.3.0 has it too.

**Symptom.** A process extends a file with two direct writes. A proxy delays the reply to another process's `stat` from between them until after the second.
A buffered append then overwrites the second write. With `actimeo=0` it does not.

**Cause.** A direct WRITE requests no attributes (`nfs4_write_need_cache_consistency_data`), so the client's change attribute does not rise. The delayed reply has a higher one,
and `nfs_inode_attrs_cmp` lets it pass the write's barrier, because the server declares the attribute as monotonic.

**Tried.** With the unordered type the script passes, as it does with NFS-Ganesha. That fix was undone, because it
[loses data without direct I/O or reordered replies](nfs-open-keeps-old-size.md).

Without delayed replies, and beside three processes that opened the file, a busy guest lost data in 316 of 1,646 rounds of direct and buffered writes with the monotonic type.
With the unordered type it lost none of those, but 7 of 311 rounds of the other case. The retest of NFS found that declaring the type for NFSv4.1 had brought this loss there too.

Two more attempts failed. Replacing older attributes with those of the last direct write still lost 1 to 5%, because Linux applies replies in any order.
Omitting the change attribute after every direct write left old pages in a second mount of that machine.

A fourth attempt, d156a68, omitted that attribute only while a direct write of the client's only open was running or was the last change. None of 14,154 rounds lost data.
It was undone, because an independent retest found worse: Linux then also discards a newer reply that a write has overtaken. Beside a direct writer, without a fault and with `actimeo=0`,
a locked append overwrote another machine's synced record in 159 to 173 of 200 rounds. Half of the `fstat` calls had an old mode, extended attributes stayed stale, and each cached read sent a GETATTR.
The original loss also remained after a lock, a rename or a remote `chmod`.

**Test.** `tests/known_bugs/suspects/nfs_direct_write_is_overwritten.py` expects the failure.

**The printed mount options** [avoid it](../../design/nfs-mount-options.md). The script's case `printed_options` fails with those of 0.4.0, and passes now.

**Control.** knfsd of Linux 6.1 declares no type, and passes this case (3 of 3). It loses 4 synced bytes in [the other one](nfs-open-keeps-old-size.md), with 4.2, which reelfs passes.

**Why no server passes both.** In both cases, a reply arrives after Linux has set a barrier, with a higher change attribute than the client's, and was correct when it was sent. It must be ignored here, and applied there.
`nfs_inode_attrs_cmp` (fs/nfs/inode.c:1773) decides that by the type, which is one value for the mount, and by the attribute. With an ordered type, the server would have to withhold the attribute's rise in each reply that a later direct write
may overtake. It cannot know those replies when it sends them, nor when the caller applies them. Withholding it in all replies beside a direct writer was the fourth attempt.

Two more ideas were checked against that source, and not built:

| Idea | Why it fails |
|---|---|
| Delay a direct `WRITE` while `sa_highest_slotid` shows an earlier `GETATTR` as outstanding | Linux frees the slot before it applies the attributes, which is the window of the busy guest above. |
| Force a new `OPEN`, as [before a lock](nfs-lock-holder-zeroes-page.md) | That drains the slots too, not the threads, and the append sends no request before it uses the size. |
