# Review of `--kernel-cache-mode checked`

A model that did not write the changes tested the release build of d25d01bf for about 15 minutes: three nodes, a squashed export, Linux 6.18, a machine with a load above 100.
It covers 7d876e79, d25d01bf, 88be79e0 and 66883938. The controls were `off`, `names`, tmpfs and 3005b7f4.

**No lost data, no leaked `EAGAIN` or `ESTALE`, and no access that only `checked` grants beyond root's accepted calls and find 2.**

## Finds

| | New | What happens | Repeats | Cause |
|---|---|---|---|---|
| 1 | With 88be79e0 | Stale lookup (G7). A wrong guess whose repeated open sends no `FUSE_OPEN` (`EACCES`, or a FIFO) keeps its entry for 1 s. The thread's next `openat` finds the replaced file if it has equal registers and another start, such as an absolute and then a relative path in one buffer. | Both cases in 2 of 2 runs; none on 3005b7f4 or without the preceding create | `CreateConflict::record_getattr` counts only the first call's start (by reading) |
| 2 | With the default | After a read-only `export add` at the new path of a renamed exported directory, a user's `access(W_OK)` succeeds for up to 0.8 s. `mkdir` gave `EROFS` afterwards. | 7 of 8; none in one run each of `off`, `names` and the same path | `may_revoke_writes` compares paths, so the command does not wait |
| 3 | No | From a descriptor in a tree that has left the export, `stat` and `readlink` of cached names still succeed after 30 s of use (X4). Listing and opening give `ESTALE`. | Every run of `checked`, `names`, `off` and 3005b7f4 (4 s; 30 s once) | The move recalls only the tree's own name |
| 4 | No | A user who makes `CAP_DAC_READ_SEARCH` effective after its io_uring worker has started can `statx` a warm path in a 2770 tree. | 6 of 6 on each of those four; 0 of 6 if it is effective from the start | Probably `capget` shows the worker's credentials, not the request's |

## What passed

| Test | Count |
|---|---|
| `check_walks_under_faults.py` with a squashed root, then with the capability | 844,000 calls, 101 faults; two documented `ENOMEM` |
| 25 calls by path, working directory and descriptor, as 7 identities, against `off` | 1,575; only root's `access` differs |
| 8 calls with group 0, other owners and other modes | 1,152; only root's `access` differs |
| One remote change of a tree that was shown to be cached: mode, owner, ACLs, times, replacement, move, removal | 360 cases; one differs, by find 3 |
| `getxattr`, `fgetxattr`, timer signals, `int 0x80` and io_uring, also beside 12 restarts of the daemon | About 60,000 rounds |
| `ls -l`, `getfacl`, `cp -a`, `rsync -AX`, `tar --acls`; overlayfs | 135 and 464 rounds; two copy-ups |
| `O_CREAT` of 14 kinds of existing name, and below 16 ACLs, against tmpfs | 100; a trace showed a wrong guess in 39 of the first 84 |
| `O_CREAT` on a new mount while another replaces or removes the name | 623 |
| The same while the working directory or its parent moves, also beside local renames | About 1,100; no `ESTALE` |
| First use of a directory that was looked up just before it left the export, by four routes | 438, all refused |
| Squashing turned on; deletion of a warm snapshot | 6, followed within the documented 1 s; 5 |
| Linux 6.1: ACL reads, tools, overlayfs, io_uring; refused callers against `off` | About 220 rounds; 72 |

## Not tested

- On Linux 6.1 the tests of remote changes and of `O_CREAT` did not finish, and reported no difference until then. Nothing showed that the cache was warm in that guest.
- The `ESTALE` that `journal/performance/assumed-miss.md` admits was not reproduced. It is not in the known issues.
- The export check of 66883938 over NFS, with nested exports, or during node failures with moves out of the export.
- Whether find 4 lets its caller open a cached file.
- SELinux, Landlock, an export by knfsd or Samba, suspend, and an upgrade from before feature version 5.

## What became of the finds

The guess of an absent name was [removed](../performance/assumed-miss.md), and `export add` [compares roots](../bugs/access/cached-access-outlasts-export.md). The other two are older, and are in the known issues.
