# Controls for the limits of Linux's NFS client

These limits had been attributed to the client from its source alone. `tests/known_bugs/suspects/nfs_client_limits.py` runs them with two Linux 6.1 guests,
mounted with `vers=4.2,lookupcache=none,noac`. `SERVER` selects reelfs, NFS-Ganesha 4.3, or knfsd of Linux 6.1 on tmpfs in a third guest.

| Case | reelfs | NFS-Ganesha | knfsd | Cause |
|---|---|---|---|---|
| [setuid after a call without effect](../bugs/nfs/nfs-keeps-setuid.md) | Kept | Kept | Kept | Client |
| [`..` and `getcwd` after a remote move](../bugs/nfs/nfs-parent-of-moved-directory.md) | Former parent | Former parent | Former parent | Client |
| [Moving that directory again](../bugs/nfs/nfs-rename-of-moved-directory.md) | `ESTALE` | `ESTALE` | `ESTALE` | Client |
| Records left of 1,000 `O_APPEND` writes by two machines | 500 | 383 | 662 | Protocol |
| [A killed LOCK unlocks its successor](../bugs/nfs/killed-nfs-waiter-releases-lock.md), of 5 rounds | 5 | 5 | 5 | Client |
| [Statuses that give `ENOLCK`](../bugs/nfs/133-nfs-lock-limits.md), injected by a separate proxy | Not run | 0 of 115 | Not run | Client |
| [Reopening a remotely replaced file](../bugs/nfs/131-nfs-reopen-of-removed-file.md) through `/proc` | `ESTALE` | Works | Works | The client sends one request for this row and the next |
| A write to its name, on a mount that caches names | Stored | Lost | Lost | |
| [`ESTALE` among opens of a name that is replaced 70 to 175 times per second](../bugs/nfs/nfs-open-of-republished-name.md), three runs of 30 s | 5 of 34,643 | 108 of 52,370 | 0 of 47,758 | The same choice; a known issue of reelfs |
| [Zeros that the holder of a range reads](../bugs/nfs/nfs-lock-holder-zeroes-page.md) in place of appended bytes in that range | 0 since the fix | 4,091 | 4,091 | Client |
| The same beyond that range | 4,091 | 4,091 | 4,091 | Client |
| `access` with `X_OK` of a FIFO with mode 0750 | Refused | Refused | Refused | Client |
| Reopening a file that this machine has read and removed, through an `O_PATH` descriptor | `ESTALE` | Works | Works | reelfs: it [preserves removed files](../bugs/nfs/nfs-fstat-of-removed-file.md), so Linux no longer renames them |
| inotify reports a file that this machine, or another one, creates | Only the first | Only the first | Only the first | Client |
| A user with `CAP_DAC_OVERRIDE` reads a file of mode 0600, which tmpfs allows | `EACCES` | `EACCES` | `EACCES` | Protocol |
| Inserts that succeed of 20, if two machines share a database of SQLite in WAL mode | 11, and one machine finds it malformed | The same | The same | Client and SQLite |

No server passes both the reopening and the write. reelfs keeps the choice that loses no data.

The first run of the last case on knfsd showed nothing: it reached only 292 renames. The script now disables delegations, which gave 2,783 to 3,410.

## Why no server can change the last three

- Linux raises inotify's events in the calls of the local VFS. `fs/nfs` of Linux 6.1 has no call of `fsnotify`, so no reply or callback can raise one.
- AUTH_SYS carries a user and groups, and no capability. The request equals that of the same user without it.
- SQLite shares the index of its log through a mapping, and stores to it without a system call. The server hears of a store only at the writeback.

32-bit programs have no control, because the guest runs none. Their limit is not one of Linux alone: the client passes on the server's file id, and reelfs puts the shard into its upper bits.
A server with ids below 2^32 has no such limit. Narrower ids would change every stored key and handle, and `nfs.enable_ino64=0` avoids the error.

[An append that overwrites a direct write](../bugs/nfs/nfs-direct-write-is-overwritten.md) has its argument and its controls in its own entry: knfsd passes it, and loses data in the opposite case.
