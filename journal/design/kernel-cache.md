# Letting the kernel cache directories and symbolic links

A launch is [95% of a task](../performance/task-baseline.md), because each path component costs a getattr and a lookup. `--kernel-cache-mode full`
removes both for leased directories. `src/fuse/kernel_cache/fill_tracker.h` has the safety argument.

## Options

The rejected options were judged by reasoning and from a standalone prototype. They were not built in reelfs.

| Question | Chosen | Rejected |
|---|---|---|
| A fill | One `openat` or `statx` of the fill thread, which is one request | READDIRPLUS of the parent. It costs four requests for a cold parent, and most parents in a search path have one child in use. |
| When | After the second use within 250 ms, or the first after a timeout | Periodic refills, which an idle worker would pay for |
| Ending an entry timeout | `open_by_handle_at` of the node | `FUSE_EXPIRE_ONLY`. It waits for the parent's lock, so a local rename needs barriers that can stall a `mkdir` for a lease. Enterprise Linux 8.5 lacks it. |
| The barrier after a lease | All getattrs of directories, while a late fill is outstanding | One for each parent. A revalidation holds no lock, so its dentry can have moved. |
| The fill thread's mount | A clone, closed when the mount leaves the mount table | The mount point, which would make `umount` fail |

## Measurements

`task --headline --sessions 2`, with unoptimized builds (`dev`) on a busy machine. No run had a stale task, a violation or an error.

| | Without the cache | `full` |
|---|---|---|
| p50, ms; one run of each, concurrently, before the fix below | 647 | 96 |
| p50 with `--release-rate 1 --move-rate 10`, ms; three alternating runs | 1,212; 1,098; 983 | 223; 225; 203 |
| Their slowest tasks, ms | 1,932; 2,382; 1,605 | 824; 719; 767 |
| Their mount CPU per call, us | 589; 473; 400 | 85; 85; 79 |

Those runs precede ACLs. With ACLs, the bind-mounted root and a load average of 45, three alternating runs with releases and moves gave p50 532; 582; 729 ms without the cache and 90; 129; 98 ms with `full`.
Their slowest tasks took 981; 850; 1,030 and 435; 454; 448 ms. `names` has not been measured.

## Failures

- `SessionLease` at first never told the cache of a recall. The model and `task` without moves both passed; the first test on a mount failed.
- With attribute timeouts, the model finds a stale name if the machine may suspend. It now suspends only in `names`, so `full` assumes a drain before each suspend.

## Privileged callers

The kernel lets root, and any holder of `CAP_DAC_READ_SEARCH` or `CAP_DAC_OVERRIDE`, pass a cached directory of mode 0770, and the next request names only a descendant.

| Option | Outcome |
|---|---|
| Cache only directories that everyone may search | Rejected: a studio's directories have mode 2770. From 8d9bac39 symbolic links followed this rule, because `readlink` sends no request. The median task then took 582 ms instead of 405 (one round each, with other changes between them), so they are cached again, and a privileged caller can read their targets. |
| `ESTALE` from the lookup | Rejected: a failed revalidation drops the dentry, and a second lookup follows in the same walk. |
| Stop caching that ancestor, and give `ESTALE` to the open or change that follows | Built as `SquashedWalkGuard` (last in ed4e31df), and removed. The repeated walk is exact, but `chdir` and `O_PATH` send nothing to fail, so root then read and wrote files from there. It also ignored capabilities. |
| Check the ancestors in each request | In 2c1870f8, and [removed](../bugs/access/cache-passes-private-directory.md). It was chosen although it was rejected at first: it also refuses a privileged caller whose working directory or bind mount is below them. A wrong refusal is the smaller harm. [Its review](../reviews/kernel-cache-default.md) exempted `sudo` and rootless containers. |
| Cache a private directory's names only if they have its permissions | Not enough alone: a caller reaches no file, but still enters and watches those directories by their paths. |
| That, and no attribute timeout for the first private directory of a path | Chosen. The getattr of each search there carries the caller's credentials. |
| That, but with uncached names in the first private directory instead | Not built: the reply to each lookup ends the child's attribute timeout, so it costs three requests instead of two, and a refusal can need `ENOMEM`. |

A getattr does not say whether it is for a search. The kernel stack only chooses between two safe replies: `EACCES`, or success after the names in the directory have been invalidated.
They stay uncached until the thread has exited, because it can be preempted for any time between the check and the use of a name.

The cost is large, because every path of `task --headline` is in one tree of mode 2770. Release builds, one node, `--sessions 1 --duration 10`, on a shared machine with a load average of 22 to 42. No run had a violation or an error.

| | p50, ms |
|---|---|
| 2c1870f8, with `check_ancestors`; three runs, alternating with the next row | 227; 240; 254 |
| With the search check | 573; 631; 696 |
| The same with `names`, one run | 1,278 |
| The same with `off`, one run | 1,638 |

The shares of the two requests and of the uncached links were not measured separately.

With two privileged readers, `check_walks_under_faults.py` found no wrong result in 330,000 calls, 70,000 of them beside 49 faults. Three calls that overlapped a change which denied them gave `ENOMEM`.
That is the limit of a refused lookup, which `off` has too. Confirming such a name, because the caller has passed the check of its parent, would avoid most of them; that was not built.

A privileged caller that starts inside a tree sends no request for the cached part, so no design that caches a directory of mode 2770 can see it. It gets what needs no right in the directory, which is the `stat` and `chdir` that the review of the design accepted for root.

**The default is `names`.** The review accepted only root's `stat`, `chdir` and `access` of a cached directory. `full` still gives a holder of a capability the same, and gives both an `inotify` watch, `listxattr` and the ACL
inside a private tree. Its `access` can also be wrong for 6 s after an export has become read-only. `names` is the fastest mode without those, and takes twice as long.

## The ACL of the root

The kernel creates the root's inode before `FUSE_INIT`, with `ACL_DONT_CACHE`. Linux 6.1 and 6.12 overwrite that at the first getattr, but 7.3 does not. A warm miss six directories deep, by another user, in a `dev` build:

| | Requests | Microseconds, three rounds on a busy machine |
|---|---|---|
| Node 1 as the root | 2 | 43; 41; 40 |
| A bind mount of a child of node 1 | 1 | 20; 20; 19 |

The mount table then shows the root `/reelfs`, and a file handle of the root directory is not valid on a mount of the other kind. So only `full` on Linux 7 uses it.
`findmnt` prints the source as `reelfs[/reelfs]`. 0.4.0 documents that the mount table shows the text of `--source`, so a mount with that option keeps node 1 and pays the second request. That includes every entry of `/etc/fstab`.
By our reading of the kernel, only the root of a superblock prints as `/`, and a directory's file handle never gives a disconnected dentry.
The first release that keeps the mark is unknown. A detached mount cannot be cloned outside its original namespace, which the first attempt assumed.

## A late lookup of a former name

A caller can apply a lookup of a directory's former name after the new name was filled. Between `d_splice_alias` and storing the timeout of 0, the former name would have the timeout.
That caller holds the parent's shared lock, so the fill thread takes the exclusive one first. It uses `mkdir`, because `rmdir` fails earlier on a read-only mount.
A reply that the daemon has yet to send waits for the invalidation instead.

See also [cached walks](cached-walks.md), the [supervisor](mount-supervisor.md) and the [check of the twelve rules](../reviews/kernel-cache-rules.md).

## The default

d1980275 made `full` the default, and e4453a40 reverted that after the first full run of the tests with it. It returned with three fixes:

- Privileged callers opened files below a private directory; see above.
- The bound root changed the source that `findmnt` prints for `mount -t reelfs`.
- `umount` gave `EBUSY` directly after a remote move. A fill marks its directory as possibly in use, so the relocator follows far more moves, and it walked the user's mount. It now walks the fill thread's clone.
  The clone loses its own read-only flag, which no remount would clear.

Below about 13 calls/s the cache [costs a mount more CPU time](../performance/mount-cpu.md) than it saves.

## The cost of the default `names`

`scripts/measure-targets REELFS task` alternated f4194b65 and 6b768381 on another machine with 32 cores. Its host was busy, so only the first round says much. No peer was run.

| Round | f4194b65, p50 in ms | 6b768381 | Seconds that the CPUs waited for the host |
|---|---|---|---|
| 1 | 3,736 | 2,523 | 2.9; 3.6 |
| 2 | 6,357 | 9,437 | 31; 33 |
| 3 | 10,093 | 3,473 | 27; 11 |

Commit 8e96e9b6 took 385 ms in this row, so most of the kernel cache's gain is lost by default. It returns only with a mode that caches attributes and stays within the accepted deviation.
