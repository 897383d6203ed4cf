# An NFS rename over an open file is not atomic, and a failed one deletes it (open)

**Found by** the second independent test of clients, find 4.

**Cause.** `nfs_rename` of Linux 6.1 first renames a busy destination to `.nfsXXXX` in a request of its own (fs/nfs/dir.c:2710-2722), does not undo that after an error, and removes that name at the last close.
`nfs_unlink` sends the same request (:2502), so a server cannot know whether the old name must stay.

**NFS-Ganesha 4.3** with Linux 6.1 deletes the destination too, and 188 of 26,239 `stat` calls missed it during renames (reelfs: 865 of 17,508).

**Two failed attempts,** both run with that client:

1. The server set OPEN4_RESULT_PRESERVE_UNLINKED, with which `unlink` sends REMOVE (:2497), and ignored that RENAME for a file that the client had open. Failed renames then kept their destination.
   But Linux sets its flag only after the reply to OPEN (nfs4proc.c:3090): beside a concurrent `open`, 450 of 822 `unlink` calls succeeded and left the name.
   36 of 17,751 `stat` calls still missed the destination, and reopening a file through `/proc` after the machine's own `unlink` gave `ESTALE`.
2. The server refused that RENAME if another client had replaced the open file, which saved the new file. Linux reports every such refusal as `ETXTBSY` (:2704, :2723) and repeats nothing,
   so 22 of 1,491 ordinary renames failed beside a second publisher that paused for 0.1 s, and 230 of 1,381 without the pause.

**Undoing the first RENAME** after the second has failed would restore a file that `unlink` has removed. Linux sends no LOOKUP for the absent destination of a rename (dir.c:1968).
With Linux 6.1 and the default options, `unlink` followed by `rename` sent one LOOKUP and two RENAME requests, as did `rename` alone.

**Test.** `NfsMountTest.KnownIssuesOfTheLinuxClient` expects the failure. docs/nfs.md states it.
