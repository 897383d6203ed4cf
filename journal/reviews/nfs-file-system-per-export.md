# Independent test of one NFS file system per export

Tests [the return to a file system id per export](../design/nfs-file-system-per-export.md) on three real nodes with Linux 6.1 clients.
Each script ran once with 0.4.0 and once with the change, and the outputs were compared.

## Worse than 0.4.0

| Case | 0.4.0 | The change | Outcome |
|---|---|---|---|
| A working directory leaves a read-only export, which keeps a hard link of `frame`. Then `dd of=frame`. | `open` gives `EROFS` | **The file is truncated**, and `fsync` gives `EROFS` | Fixed. The directory's rules allowed the OPEN, and those of the handle's export refused the WRITE. OPEN now checks both for a file with several links. |
| An idle SQLite connection is open while its directory moves. A second connection uses the new path. | Works | "attempt to write a readonly database" | Fixed. SQLite holds no lock between transactions, and Linux then frees the lock state. The row now records that the client has used a lock. |
| A file is opened from such a working directory, which then returns to the read-only export (simulated nodes only) | `open` gives `EROFS` | `open` succeeds, and a WRITE after the return gives `EROFS` | Known issue. An open records only its handle's export, not the one that allowed it. |
| A log is open while its directory moves, and the same machine appends at the new path | The appends can overlap | `EBUSY` after 1.6 s; `>` truncates nothing | Intended |

The record of locks widens the remaining loss: unlocked appends now overlap after a lock has been released too, as in 0.4.0. The alternative refused programs that lock correctly.

## Access after a move

24 calls and the final content, after a move of a directory or of its files into six destinations: nested read-only, squashing and writable exports, a nested and a separate export of another network, and no export.
Of 300 results, 22 differ from 0.4.0:

| Difference | Count |
|---|---|
| A descriptor that is open for writing keeps `fchmod`, `fchown`, `ftruncate` and `futimens` in a squashing export, and `fsetxattr` there and in a read-only one. The manual promises that. | 12 |
| A descriptor that is open for reading allows no `fchmod` and no reopening for writing outside the client's exports | 8 |
| `EBUSY` for the second writer. These ended with the record of locks, because the script locks the file earlier. | 2 |

No call by path or through a directory descriptor gained a right. Every write was stored.

## What held

| Test | Result |
|---|---|
| A rolling upgrade from 0.4.0 by `SIGKILL`, with a publisher, four open logs, and one of them in a read-only export | 145 of 145 frames and log records, no error. Two writable handles from before the upgrade stayed usable. |
| `EBUSY` after the writer was killed; with only a reader left; from a second machine; beside the open of a disconnected machine | None |
| Rotation of the open log at its new path | Works |

## The changed tests

- `nfs_appends_after_export_change.py` still requires all 20 records. It no longer requires that the second `open` succeeds, which is the intended change.
- `FileKeepsItsHandleWhileItsRulesAreEqual` only closes its first open. `RightsOfTwoExportsAreNotCombined` now requires a refusal for both handles.
- `OpenDoesNotGetTheHandleOfAnOpenThroughAnotherExport` never compared the handles, also before the change. It does now.

**Not tested.** An expiry or a reclaim with two writable handles, a reboot of the client, NFSv4.1, and other kernels.
