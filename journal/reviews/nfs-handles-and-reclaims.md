# Independent test of single NFS handles, the authorizer and reclaims

Three real nodes, Linux 6.1 clients, ordinary users and squashed root. `fsck` was clean after each run.

## Differences from 0.4.0

All but the last came from the single file system id, which has been [removed](../design/nfs-file-system-per-export.md).

| Case | 0.4.0 | Now |
|---|---|---|
| `rename` between nested exports onto a file that the machine has open | `EXDEV` | `EXDEV`, and **the destination is deleted** |
| Root lists a private directory that it had listed before its move into a squashing export | `EACCES` | The cached names. Reading, appending, creating, removing and `chmod` are refused. |
| `remount,ro` of one export | That mount | Every mount with the same options |
| `find -xdev`; renaming the root of a visited inner export | Stops; `EBUSY` | Enters; succeeds, and the rules follow it |
| A working directory moves between mounted exports | Works | `getcwd` and `..` give `ENOENT`. Buffered data and new files are stored. |
| `chmod` by path of a file that moved into a read-only export while open for writing | `EROFS` | Succeeds, as the manual says |

The first is [partly fixed](../design/authorizer.md#renames-between-exports) (`nfs_rename_between_exports_deletes_destination.py`). An inner export was a submount, so the kernel refused the call itself. Now it first renames the destination to `.nfsXXXX`. The last option was built, for more pairs:

| Option | Drawback |
|---|---|
| A file system id per export | Two inodes per moved file again, whose appends overwrite each other without an error |
| Restore the name when refusing | A guess: an `unlink` sends the same rename |
| Allow the rename of a file if the source is writable and the destination's rules are at least as strict | Covers only those pairs, and removes a documented barrier between exports |

## What held

| Test | Result |
|---|---|
| 7 kinds of change, with `link` and `rename` outwards, in a separate and a nested read-only export, as owner and root | All 28 refused |
| 17 calls on a removed open file, before and after the removal of its directory; executing a removed program again | All worked |
| Removing the export of the first mount of a shared superblock | Another mount kept working |
| 8 rounds with one eviction and 8 with three in succession, beside running `pwrite`, `msync` and `ftruncate` | 0 of 48 lock holders overwrote their successor; those with mappings were terminated. 48 unlocked writers had no error. 2,400 of 2,400 buffered files were stored. |
| One rolling upgrade from 0.4.0 and a pause of 12 s, with a 4.1 and a 4.2 client | Both locks stayed. 877 of 877 locked increments, and 1,507 temporary files without an error. |

After an eviction, a machine cannot reopen its removed file through `/proc` (`ESTALE`), because the remover was its former client.

**Not tested.** Resends in removed directories, killed removals under overload, a node with an old map during the scan, and an expiry by timeout.
Nothing confirmed that a repeated eviction arrived during a reclaim.
