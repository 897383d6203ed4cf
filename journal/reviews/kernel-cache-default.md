# Independent test of the kernel cache as the default

The subjects were the ancestor check (8d9bac39), the tests that changed with it, and the prefetch and refill changes of the same day.
Runs were on Linux 7.3, on a machine with a load of about 80 on 32 cores. The tests of `test_permissions.py` also ran in the Linux 6.1 guest.

## Defects

No stale answer and no wider access appeared in that check. These four defects were wrong refusals, and each has a test that failed on 5e7dafa7.

| Defect | Fix |
|---|---|
| The root of a user namespace got `EACCES` in a shot below a 0770 show whose group it lacks. Rootless Podman drops supplementary groups, so this broke `podman run -v SHOT:/work`, which worked on 0.4.0. The test uses `unshare`, not Podman. | A capability applies only to an inode whose owner and group are both mapped (`capable_wrt_inode_uidgid`). The check skips any other ancestor, because the kernel has enforced it. |
| `sudo` on a squashed mount got `EACCES` in its working directory below a private one. | The check ends at the working directory of the nearest ancestor process without the capabilities. The kernel has checked that process, and on 0.4.0 root reached the same files by inheritance or through `/proc/ID/cwd`. |
| `rmdir`, `rename`, `chmod` and `mkdir` of a directory below a private one gave `ENOMEM`. Any other error of a lookup detaches the mounts below it, and a fill marks its directory as possibly in use. The test had been changed to accept that. | The lookup of a directory that has been cached there succeeds, and the request that follows gets `EACCES`. `mkdir` gets `EEXIST`. The cache reveals as much. |
| A squashed root's `lstat` gave `EACCES` instead of `ENOENT` while its directory moved into a private one: once in 797,000 calls. The directory had been cached at its public name. | Only a timeout below a private directory counts. The race remains if a fill at the new name falls within the call. |

Options that were rejected for `sudo`:

- Trusting the caller's own working directory or bind mount. A privileged caller can obtain both through the cache, which was the leak of `SquashedWalkGuard`.
- Checking only recently cached names. The user's own `cd` and `ls` cache them, and a caller could enter and then wait.

So a privileged service whose bind mount is below a private directory is still refused, and so is `sudo ls ../other`. The changelog has an upgrade note.

`ENOMEM` remains where the servers refuse the lookup of a directory in use, and the call sends no getattr that could carry the error. A deferral to any later request
would hit the thread's next call if the kernel fails this one itself, as with `EPERM`. The test accepts it only for calls on that one name.

## Runs

`check_walks_under_faults.py`, each run for 100 to 120 s with two privileged readers:

| Build | Readers | Calls | Failures |
|---|---|---|---|
| 5e7dafa7 | Squashed roots | 797,000 | The `EACCES` above. |
| With the fixes and the batched refills | `CAP_DAC_READ_SEARCH` | 565,000 | One `ESTALE`, see below. |
| The same | Squashed roots | 348,000 | None. |
| With cached links too | Squashed roots | 387,000 | None. |
| The same | `CAP_DAC_READ_SEARCH` | 248,000 | One `ENOMEM` instead of `ENOENT` or `ENOTDIR`, while an exchange moved the path into a private directory. |

That `ENOMEM` is probably the rest of the fourth defect: a name stays marked once it has been cached below any private directory. The checker still reports it.

The `ESTALE` went to an ordinary user's `lstat("../link/link")` in a directory that a remote rename replaced during the call, while a node restarted. That fits the
[limit of a removed directory's `..`](../../docs/semantics.md#when-a-directory-cannot-follow), but the cause is not proven. 450 such renames without faults
gave none, with the cache or without it.

A script launched from new trees of 72 small files, and changed prefetched files from both mounts: overwrites of the same size, truncations, mapped stores, replacements,
removals and `chmod`, some after 1.3 s of idleness. 17,700 reads and 5,400 listings after 2,700 changes were right. Its first version also passed without the
comparison of change counters in `FilePrefetcher`. Prefetched content is used only by an open from the cache, so a changed file must be read again seconds later, once it is
leased again, and without the kernel's pages. With that, the planted bug gave 25 wrong reads of 7,600, and the real build none of 7,400.

## Cached links below private directories

They are cached again, for the [speed of a launch](../design/kernel-cache.md). A privileged caller can read and follow such a link. A new test showed that it could also
give it a hard link in a public directory, because only the destination of `FUSE_LINK` was checked. The source is now checked too. `check_walks.py` accepts
`ENOENT`, `ENOTDIR` and `ELOOP` instead of `EACCES` for such a caller if its path names a link, as it does after `..`. Without that it reported 164 of 300,000 calls.

## By reading

- Locations after moves: a name has a timeout only at the location in the node table, and each change of that ends it.
- Hard links: files and links with several names are never cached, so their lookups are checked.
- overlayfs and io_uring: the request's user is that of the overriding credentials, so a squashed mounter is checked. Capabilities are those of the thread.
  A caller other than root that lends its capability to a thread without it is therefore not checked. It could also use `open_by_handle_at`. Not tested.

## The changed tests

| Change | Verdict |
|---|---|
| Refusals accept `ENOMEM` | Weaker; restored as above. |
| The working directory is kept by an ordinary user instead of root | Weaker: it hid the `sudo` regression. The new tests cover root and containers. |
| `CallerWithACapabilityIsRefusedWithoutDetachingAMount` uses the mode `off` | Its counterpart in the default mode checks seven commands and the mount. It accepts any failure of them, but `test_permissions.py` checks the errors. |
| `umount` after a remote move | Without the private clone it failed in three of six runs, and with it in none of six. |
| The eviction test always closes its descriptor | Stricter: the size is now checked after a failed write too. |
| One guest test became three | The same 14 tests, as 5, 4 and 5. |

## Second review: the exemptions

A mount of 0.4.0 and one of this release, both with squashed credentials, got the same 23 calls below a private directory, on Linux 7.3. The calls included io_uring
(with a worker, `SQPOLL` and a personality) and overlayfs (with the private directory inside and above the lower one). The directory was private by its mode for others,
by its mode for the group, by an ACL entry, or by its mode for the owner. A permitted user filled the cache before each call.

| Caller | More than with 0.4.0 |
|---|---|
| An ordinary user | Nothing. |
| The root of its `unshare -Ur`, also nested | Nothing, unless the directory has its own user and group. It is then a capability holder, but it could also call `chmod`. |
| A squashed root or a capability holder | `stat`, `chdir`, `readlink`, and an `inotify` watch, which reports the names of files that others open. |
| A capability holder that then drops it, enters a user namespace, or keeps it in an io_uring personality | Its ordinary rights, so it reads a file of mode 0644. |
| `sudo`, simulated with `setresuid` | The invoker's working directory, also by its absolute path. No sibling, and nothing in a private subdirectory. |
| An ordinary user of an overlayfs of a squashed root | `stat` of a cached directory, if its parent became private after the overlayfs had looked that up. No file. |

The docs lacked `inotify`, the personality, the user namespace and overlayfs, and now state them. These four have no test of their own; they share the cause of the
expected failure `test_root_cannot_enter_a_private_directory`.

**`check_walks.py` accepted too much.** It excused an error whenever a component of the path had the name of any link in the tree, and there are only four names.
So it would have missed an `ENOENT` from inside a private directory. It now requires that a walk without search checks gives the same error in a loop of links or in a
directory that the caller may search, or leaves the tree. The older exemption of `..` is as wide as before.

The first version of that rule forgot links that leave the tree, and reported 33 such calls of 885,000. The final one reported none of 756,000, without faults.
These four runs also showed both rare errors above without any fault: the `ENOMEM` twice for a squashed root, and the `ESTALE` of `..` in a replaced directory once.

By reading:

- The test of a descriptor from a file handle keeps every assertion, in the mode `off`. The default mode may cache those attributes, so its new test checks what the
  requests stood for: a remote `chmod` is visible at once.
- `run-in-linux-guest` repeats only a boot that has not reached the command, before which the guest runs no reelfs code. A guest that exits is not repeated.
  After a second boot, a hang can reach the test's timeout before the runner prints the kernel's log, but the test still fails.
