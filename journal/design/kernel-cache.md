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

**The default became `names`,** until [one request could check a search](#one-request-for-each-private-directory). The review accepted only root's `stat`, `chdir` and `access` of a cached directory. `full` still gives a holder of a capability the same, and gives both an `inotify` watch, `listxattr` and the ACL
inside a private tree. Its `access` can also be wrong for 6 s after an export has become read-only. `names` is the fastest mode without those, and takes twice as long.

## The ACL of the root

The kernel creates the root's inode before `FUSE_INIT`, with `ACL_DONT_CACHE`. Linux 6.1 and 6.12 overwrite that at the first getattr, but 7.3 does not. A warm miss six directories deep, by another user, in a `dev` build:

| | Requests | Microseconds, three rounds on a busy machine |
|---|---|---|
| Node 1 as the root | 2 | 43; 41; 40 |
| A bind mount of a child of node 1 | 1 | 20; 20; 19 |

The mount table then shows the root `/reelfs`, and a file handle of the root directory is not valid on a mount of the other kind. So only `full` uses it, from Linux 6.2.
`findmnt` prints the source as `reelfs[/reelfs]`. 0.4.0 documents that the mount table shows the text of `--source`, so a mount with that option keeps node 1 and pays the second request. That includes every entry of `/etc/fstab`.
By our reading of the kernel, only the root of a superblock prints as `/`, and a directory's file handle never gives a disconnected dentry.
Linux 6.2 introduced the mark, and stable updates keep it: 6.12.124 by its source, and 6.18.44 by its requests. With the former limit of 7.0, two tests of `full` timed out there. A detached mount cannot be cloned outside its original namespace, which the first attempt assumed.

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

## One request for each private directory

The default must give a privileged caller nothing beyond root's `stat`, `chdir` and `access` of a cached directory. Such a caller can start at any directory, and its walk can have one component.
So unless the mount knows all start directories, **each search of a private directory needs one request**. `names` sent two. The default `checked` sends one.

| Option | Outcome |
|---|---|
| Attribute timeouts, and `EAGAIN` for the ACL | Chosen. In Linux 6.1 and 6.12, `check_acl` passes the error on, `acl_permission_check` then uses the mode, and `__get_acl` stores nothing. The tests confirm that on 6.1 and 6.18. |
| `EACCES` from that getxattr | A capability overrides it. So a privileged caller gets `ESTALE`, and the repeated walk sends the getattr that can be refused. |
| `EAGAIN` without a read of `/proc` | A program's `getxattr` sends the same request, and would see that error. The read is about 6% of the daemon's samples. |
| A cached ACL without an entry for others | By reading, `posix_acl_permission` then gives `EIO`, which no capability overrides. That needs no request, but the error is wrong, and `ls -l` would show the ACL. |
| An unmapped owner, to which no capability applies | `stat` would show 65534, and the kernel refuses changes of such an inode. |
| Checks only at directories that can be a start | `open_by_handle_at`, and an `O_PATH` open of `/proc/ID/fd/N`, create a start without a request. Not exact, so not built. |
| No `default_permissions` | Also one request per component, and `access` and `inotify` become unchecked. |

A directory with an access ACL still costs two requests, because the mode cannot decide there. So do one of mode 0700, whose ACL the kernel never reads, and one that a squashed root owns.

The first version failed in the Linux 6.1 guest: a holder of `CAP_DAC_OVERRIDE` got an `inotify` watch. By reading, a fill had restored the attribute timeout during the repeated walk, and the fallback then met `find_continuing_directory`,
which excuses a lookup that the cache could have answered. A directory now gets no timeout while a thread repeats a call there, and that function applies only where `full` skips the check.
`withholds_acl` stays set until the directory is public, because a thread can be preempted between its test of the timeout and its read of the ACL.

`check_walks_under_faults.py` with two privileged readers found no wrong result in 231,000 calls beside 58 faults. Two calls that overlapped a denying change gave `ENOMEM`, as with `off`.

### The stale `access`

Attribute timeouts now end within 7 s of the last check that the export is writable, and `export add` outlasts that. A flag in the lease's renewal would shorten the wait to 1 s and save the root's shard one request per mount in 5 s,
but needs a change of the protocol. An older command does not wait, so a mount of an export has no attribute timeouts before feature version 5.

### Results

An idle virtual machine with 32 cores and Linux 6.18, three nodes, three alternating rounds of 6d109d14 and d25d01bf. No run had an error or a violation.

| | `names` | `checked` | `full` | MooseFS |
|---|---|---|---|---|
| `task` on seven mounts, p50 in ms | 2,294; 2,163; 2,228 | 1,278; 1,245; 1,360 | 623; 631; 754 | 1,196; 1,229; 1,229 |
| `farm` on 200 mounts, mount CPU per call in us | 1,408; 1,381; 1,427 | 926; 942; 1,039 | | |
| Its publish p50, ms | 24; 24; 24 | 21; 20; 26 | | |
| Its publish p99, ms | 70; 51; 57 | 44; 37; 62 | | |

The fill thread searches a private directory as its owner, which saves 3.2 of 22.7 requests per call of `farm`. The supervisor gets a timer for each batch, and otherwise wakes four times a second instead of 20.
Those two were measured only together, in three simultaneous runs of 20 mounts at a load of about 100: 647; 610; 622 us per call without them, 626; 595; 591 with them, and 886; 764; 758 for `names`.

### What stands between the default and the floor

**The floor of `task`, half of MooseFS, is missed by a factor of two, and the 200 us of `farm` by almost five.** A miss below a package sends nine getxattrs and one lookup, and the wakeup of an idle virtual CPU is most of each.
On a second such machine, d25d01bf with one worker, in three rounds:

| `task --headline --sessions 1` | p50, ms | Mount CPU per task, ms |
|---|---|---|
| The default | 860; 1,008; 1,008 | 1,006; 1,246; 1,241 |
| The same, with the worker and its mount on one CPU | 406; 406; 422 | 318; 316; 355 |
| The default, after `chmod o+rx` of the packages and their ancestors | 231; 262; 348 | 224; 266; 331 |
| `full` | 471; 500; 557 | 558; 575; 648 |

So the same requests take 40% of the time without wakeups of other CPUs, which would meet the floor. The daemon's profile is otherwise flat. It cannot choose its caller's CPU: by reading, the scheduler moves a woken
thread to an idle CPU unless the waker has `SCHED_IDLE`, with which a render would starve the daemon. A separate thread of that class for these replies, and FUSE over io_uring, are untested leads.

`full` now sends one request instead of two for its first private directory: 270 ms became 231 in one simultaneous run on a busy machine. It still looks up each symbolic link in a continuing directory,
because a privileged caller that starts there could read and follow a cached one. Its deviation for such a caller remains.
