# Each NFS export is a file system again

## Problem

Commit 847d075e gave all exports [one file system id and each file one handle](authorizer.md). That ended the loss of appends through two handles, but an
[independent test](../reviews/nfs-handles-and-reclaims.md) found five regressions from 0.4.0. The worst: a refused `rename` between nested exports deleted its open destination.
Commits 7f515d9a and 3242d10f performed more of those renames, which left the loss for a read-only source, for a lack of permission and for root's files.

## What Linux does

Read in `fs/nfs` of Linux 6.1.

- `nfs_rename` renames a busy destination to `.nfsXXXX` before it sends the rename itself, and never undoes that. `nfs_permission` sends no request for
  write access to the source's directory. So only the comparison of the two mounts in `do_renameat2` can refuse the call without a loss.
- `nfs_fhget` makes a directory a mount point only if its file system id differs, and `nfs_compare_super` then selects another superblock.

A boundary that refuses the rename therefore means two inodes for a file that crosses it, each with its own size. No choice of ids avoids both losses.

## Options

Only the first and the last were built.

| Option | Result |
|---|---|
| One id, and the server performs most renames | Keeps the loss in three cases, and the four other regressions. |
| Restore the destination after a refusal | A guess: before Linux honoured `OPEN4_RESULT_PRESERVE_UNLINKED`, or with an `O_PATH` descriptor, `unlink` sends the same rename. A removed file would return. |
| Execute the rename to `.nfsXXXX` as a link | The same guess, and a wrong one makes `unlink` do nothing. |
| An id per set of rules | Both losses remain in fewer cases, and each change of a rule changes handles. |
| A referral to the same server, which gives another mount of one superblock | It needs the address that the client uses, which a load balancer hides. `getcwd` would still fail. |
| An id per export, and one writable handle per client and file | Chosen. |

## Design

Handles are those of 0.4.0, so an upgrade needs no new mounts. Handle version 2, the exports stored in opens, their cache, `ListOpensRequest`, the renames between exports and `RenameRequest::expected_source` are deleted.

The home shard has all opens of a client and inode in one row, each with its handle's export. It refuses an open for writing if only another handle is open for writing.
That costs no request, and precedes the truncation. The status is `NFS4ERR_FILE_OPEN`, which RFC 8881 does not list for OPEN. Linux retries it before it gives `EBUSY`,
so a writer that is about to close causes no error. `NFS4ERR_SHARE_DENIED` would give an immediate and misleading `EACCES`.

| Exception | Reason |
|---|---|
| The client has locked the file since its first open | A lock file is open for writing in every waiter, and [SQLite locks only during a transaction](../reviews/nfs-file-system-per-export.md). Both worked in 0.4.0. Linux flushes and revalidates at each lock. Unlocked appends beside a lock holder still overlap, as in 0.4.0. |
| A reclaim | A refusal would discard buffered data. |

Refusing WRITE instead of OPEN would spare more programs, but discards data that `write` has accepted.

A working directory that has moved keeps the handles of its former export. A `rename` from there into that export is still refused by the server, with the loss of an open destination, as in 0.4.0.

## Access

With an export in each handle, three decisions that the single handle had widened are narrow again. Each has a test in `NfsExportHandle`.

| Case | One handle | Now, as in 0.4.0 |
|---|---|---|
| A file in a read-only export has a hard link in a writable one | Writable at both paths | Each path has its own export's rules |
| A file moves while it is open for writing | Every path has the rights of the open | Only the handle of the open has them |
| An open file is removed with its directory | The rules of any export | Those of its handle's export, unless that is gone |

## Results

Three real nodes and a Linux 6.1 client, one run each. The five new `NfsExportHandle` tests fail before the change.

| Case | 0.4.0 | One handle | Now |
|---|---|---|---|
| The open destination of a `rename` that lacks permission | Stays | Deleted | Stays, also with a read-only or squashing source |
| `chmod` by path after a move into a read-only export | `EROFS` | Succeeds | `EROFS`; `fchmod` of the open file works |
| Root lists a private directory after its move into a squashing export | `EACCES` | The cached names | `EACCES` |
| `getcwd` after a move between mounted exports | The former path | `ENOENT` | The former path |
| Records that remain of 20 appends through both paths | 10 | 20 | 20, after `EBUSY` for the second `open`, which takes 1.6 s |
| The same if the first descriptor holds a lock | Not run | Not run | 10 |
| A second process waits for a lock file at its new path | Works | Not run | Works |

`nfs_appends_after_export_change.py` now accepts `EBUSY`, and then appends after the first descriptor is closed. It still fails with 0.4.0.
pynfs cd47018 passes 172 of 184 and 186 of 198, and fails COUR2 and the eleven DELEG tests as before. `scripts/check-render-job 300` read 1,186 frames back after 38 kills and reboots, with a clean `fsck`.

## Mounts from before the upgrade

A mount of 0.4.0 has a handle per export, and a node of an earlier release cannot refuse the second open for writing (`KnownIssueMountOfRelease04HasOneWritableHandleOfAFile`).
While such a node runs, no other can either: the machine may send the open there. Its handles are cached without a limit, so the server cannot replace them.
A mount of f4194b65 has one handle per file, which differs from that of a later mount, so the second writer is refused (`KnownIssueNewMountWritesBesideAnOldOne`).
