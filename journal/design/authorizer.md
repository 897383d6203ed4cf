# One authorizer, and one NFS handle per inode

The single handle, the renames between exports and the rule for links in several exports have been [replaced](nfs-file-system-per-export.md). The authorizer remains.

## Problem

The two front ends each found exports, squashed root, refused changes and recorded refusals, with three walks of the ancestors between them. An NFS file had two sources for its export, the
handle and `link_directory`, and four known issues were disagreements between them. Four functions besides `check_access` derived rights from mode bits, and would have ignored an ACL.

## Design

| Part | Job |
|---|---|
| `ExportSet` | The exports of one peer. A native client has one; an NFS client has all of its network. |
| `Authorizer` | Finds the exports around a directory or [a file's links](link-directories.md), and records refusals. `authorize_directory` is the only search, so a cache belongs there. |
| `Authorization` | The result. It gives the credentials, the read-only check and the permission check. |
| `protocol/permissions` | The only code that derives a right from a mode |

**Links in several exports.** The strictest rules would make a work file read-only once it is linked into a published tree. Combining rights would let root write through a writable export that squashes it
and a read-only one that does not. So each decision takes all rules from the one export that allows the most.

**Handles.** Version 2 has no export root. Reusing version 1 with the root `/` was rejected: earlier mounts of `/` change the root at each inner export, and the upgrade would have changed those handles.
Handles in snapshots keep a root, because the history of an older snapshot cannot get link rows, and nothing is written through them.

**Opens** store the root of the export that allowed them, and not its rules. With stored rules, making an export read-only would not stop its open files.

**WRITE needs that root before it runs.** Asking the home shard in PUTFH would add a serial round trip to each READ. A hash of the root in the state id could collide.
An open never loses a root, so each node caches it by state id without invalidation. The state itself is still checked at the home shard.

## Costs

Counted from the code, for a client with an export other than `/`. Times were not measured.

| Request | Further serial round trips |
|---|---|
| A publish, native or NFS | 0 |
| A native open | 2: the links, and the ancestors |
| GETATTR of a file with a version 2 handle; READLINK | The same 2 |
| ACCESS, SETATTR or OPEN by handle, if another export of the client allows more | Up to 2 |
| The first use of a state on another node, and of a lock state | 1 |
| A native truncation of an open file | 1 less |

**Cached ACCESS results.** Linux keeps them until the inode's change attribute rises. A moved directory's descendants used to get new handles in another export, and now keep the old results
(`nfs_access_is_old_after_move.py`). The server still checks every request. The attribute must be monotonic and WRITE replies carry it, so it cannot depend on the ancestors.
Counting such a move as a change of the exports would empty the data caches of every NFS client.

**Separate mounts share a superblock,** because they have one file system id. When a shot has moved between them, a lookup of its new path moves the dentry out of the first mount, where `getcwd` and `..` then fail.
With Linux 6.1:

| After a move between two mounted exports | 0.4.0 | One handle |
|---|---|---|
| Records that remain of 20 appends through both paths (`nfs_appends_after_export_change.py`) | 10 | 20 |
| `getcwd` in the shot (`nfs_working_directory_leaves_its_mount.py`) | The former path | `ENOENT` |

An id for each mounted export, which inner exports inherit, would give the first column here, and one handle only within a mount. It was not built: an error is better than a silent loss,
and `nosharecache` gives a client separate superblocks.

## Renames between exports

The server refused these with `EXDEV`, like Linux, for which each export was a file system. With one file system id, Linux renames an open destination to `.nfsXXXX` first,
so the refusal [deleted it](../reviews/nfs-handles-and-reclaims.md). The server now performs the rename with the restrictions of both exports. It still gives `EXDEV` in these cases:

| Case | Reason |
|---|---|
| Either export is read-only | Both directories change. |
| The permissions forbid it | With `EACCES`, `mv` would stop where its copy used to succeed, as for root when only the destination squashes. |
| Only the source squashes, and the caller has user or group 0, or the source is a directory or belongs to root | Root could then read root's files. Checking only the caller is not enough, because a client's root can rename as any other user. |
| The source is or contains the root of one of the client's exports | The rename would change which export surrounds it. Linux never hides a destination that is a directory, so this refusal loses nothing. |

Refusing every rename out of a squashing export would keep the loss for ordinary users' files. The source is therefore looked up before the rename. In the first version, root's file could replace it in between and leave the export.
`RenameRequest` now has the checked inode, and a mismatch gives `NFS4ERR_DELAY`, because `EXDEV` would delete an open destination. `link` stays refused, because a link would give the file the rights of both exports.

Such a rename costs a lookup, and for a directory one concurrent ancestor search per export (not measured). Renames inside one export are unchanged, so they can still move the root of an inner export, whose rules follow it.

Four of the five `NfsRenameBetweenExports` tests and the case `writable` of the script failed before the change.

`chmod` by path still works on a file that is open for writing and has moved into a read-only export. Its SETATTR names only the handle, so refusing it would also refuse `fchmod` of the open file.

## Upgrade

Three nodes went from 0.4.0 to this build one at a time, with an open NFS file, a snapshot, and a confined mount of 0.4.0 that kept renaming hard links. No call failed. The scan recorded
10,000 links in 2.2 s on tmpfs, in one run of a development build, and `fsck` was clean.
