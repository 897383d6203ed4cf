# The kernel's view of a moved directory

Release 0.2.0 gave a directory a second kernel node under a new parent. A process inside a moved shot then kept its old path for ever, and
`rm ../cache/*` deleted in the wrong place. With one node, `d_splice_alias` moves the dentry at the next lookup. It returns ELOOP if the
kernel takes the directory for an ancestor, and ESTALE unless it gets the rename mutex and the old parent's lock at once. A lookup inside a
rename between directories holds that mutex itself, so it always fails.

The source read was that of Linux 6.1, and `fuse_dentry_revalidate` of older and newer kernels. No Enterprise Linux kernel was run.

| Option | Verdict |
|---|---|
| Answer with an alias, and move the real node in the background | A `cd` into the new path keeps the alias, and only one of the two can have the name. Kept as the last resort. |
| Move the node into the new parent under a temporary name while the lookup waits | `getcwd` can show that name for a moment. A rename that holds the mutex and waits for the caller's lock makes it impossible. Kept for calls that the kernel will not repeat. |
| Hold back new calls until the locks are free | A request does not say whether its thread holds a lock, and renames that fail send only lookups. Not built. |
| Reach nodes with `open_by_handle_at` | Needs `CAP_DAC_READ_SEARCH`. Not built at first. |
| Let the kernel try, and finish the move before its second attempt | Chosen first, and [replaced](#waiting-without-a-timeout). That attempt begins with a getattr for which no lock is held. A thread of the daemon looks the path up, and after ESTALE renames it, which waits for the locks. |

## What went wrong

- **`mkdir` returned ESTALE.** `do_mkdirat` repeats the call after an error of the operation, but not after one of its lookup. Only a list
  of known system calls now gets a first attempt.
- **A timeout is a poor deadlock detector.** A lookup that waits for the relocation can hold the lock that it needs. With 250 ms,
  `MoveBesideLookupsSucceeds` took 115 s instead of 15 s, and a similar load made 37 exchanges in 10 s. The wait now ends when the
  relocating thread is blocked and no other request is in progress: 26 to 50 s, and 92 exchanges. The load average was 55 to 100.
- **That detector also ended waits that held no lock**, when the lock's holder was preempted. The directory then moved just after an
  `rmdir` of its new path, in 3 of 3 runs of 480 moves. Such waits are now recognized by the request that follows the lookup.
- **User-Mode Linux has no `/proc/PID/syscall`**, so that guest tests the path of callers that cannot be inspected.

Two races were found by reading. A thread that is preempted with an old reply can move the dentry back, so a location is confirmed only
after such threads have run. A late ENOENT for the old name detaches the moved dentry, so that reply starts another relocation.

## Results

| `move_stress` | Release 0.2.0 | Linux 7.3 | Linux 6.1 in QEMU |
|---|---|---|---|
| `follow` | Wrong path at the first move | 3 runs of 480 moves pass | 60 moves pass |
| `shuffle` | Wrong path after 20 moves | 4 runs of 300 moves pass | 40 moves pass |

With `--kernel-cache`, `follow` failed once in one run, at an `rmdir` beside local renames: a repeated call need not begin with a getattr there.

The history recorder still repeats renames that the kernel refuses. Its handles are descriptors whose new path nobody has looked up.

## Waiting without a timeout

A promise check with failovers found 1 of 283 directories at its old path after a lookup, and a rename of 42 s.

`move_stress blocked` reproduces the wrong path. A listing holds a directory's lock while its buffer is paged in from a stopped mount, and a
rename waits for that lock with the rename mutex held. The lookup then succeeded after its timeout.

The timeout also multiplied stalls, because it applied to each moved component of each attempt. With the mutex held, a rename through four moved
directories waited three times 10 s, and only then queued on the mutex. That probably explains the 42 s; the original run has no trace. The same
rename now waits once, and ended 0.14 s after the release. Relocations also starved: they shared four threads, dropped a rename that another
move had overtaken, and ended only when no further lookup had arrived.

The timeouts existed because the daemon could not tell whether the kernel's own attempt had succeeded, and so whether the next request held a
lock. Now the kernel gets no attempt, and the reply determines the next request.

| Reply to the lookup | Verdict |
|---|---|
| A symbolic link to the same name | Chosen wherever the call follows it. `pick_link` sends the readlink after the parent's lock is released. It uses one of the call's 40 links, and leaves the single retry for other races. Not used with `nosymfollow` or `openat2`. |
| ESTALE | Chosen for other last components. The repeated call begins with a getattr under no lock. |
| An alias whose requests wait | Chosen for the rest. It needs no inspection of the caller. |
| ENOENT for `mkdir`'s last component, then ESTALE for the mkdir | Not built. `filename_create` would return EROFS on a read-only bind mount, and a security module EACCES, in place of EEXIST. |
| ESTALE for the rename that holds the mutex | Not built. A rename that has been sent may still take effect, and one that waits for a lock has no request to answer. |

The source read was `fs/namei.c`, `__d_unalias` and `fs/fuse/dir.c` of Linux 6.1, `__d_unalias` and `vfs_rename` of 6.12, the path walk of 4.19, and
a recent `fs/fuse/dir.c`. Neither 4.18 nor 5.14 was read or run.

### What went wrong

- **A walk from the root starved** in `shuffle`: it moves every ancestor first, and has no path to an old parent that has moved too. The longest
  `stat` took 21 s. The relocator now opens both parents by file handle where it may, and moves only the directory that was found.
- **The node table alone is no safe source.** Without a lookup in the cluster, `follow` failed once. By reading, a delayed lookup of the old path had
  overwritten the location.
- **The getattr after ESTALE can hold a lock.** If ESTALE answers the revalidation of another dentry in `lookup_open`, `may_o_create` checks the parent
  before the real lookup. That deadlocked in `scripts/check-promises`. A call with `O_CREAT` now gets ESTALE only for the real lookup.
- **`realpath` repeats `readlink` with the same arguments**, so by reading its second moved directory looked like a last attempt. A retry now ends at
  the call's last component.

### Results

Two `follow` and four `shuffle` loads shared one mount, while one of three nodes was killed every 8 s. The builds were unoptimized, and the
load average was 60 to 120 on 32 cores, so the times are rough. Fourteen threads kept the rename mutex busy, and a rename took up to 2 s.

| | Duration | Failovers | Runs of `follow` (30 moves) and `shuffle` (100) | Longest call |
|---|---|---|---|---|
| With timeouts | 40 s | 5 | 6 and 12 pass | 12.5 s |
| Without | 60 s | 7 | 22 and 20 pass | 8.2 s; 15.3 s in a run before the last fix |

A call in `shuffle` still queues on the mutex once for each move that it meets. On Linux 6.1 in QEMU, `blocked` passes, and so do 48 moves of `follow`
and 30 of `shuffle` during 9 failovers.

Two bounds remain, and neither is a time. A relocation fails after 32 paths that did not lead to the directory. For a caller that cannot be
inspected, the move during the lookup is abandoned when `/proc` shows the relocating thread blocked; the caller then waits on an alias.

## `nosymfollow` on an unrelated mount

`move_stress blocked` failed once under the sanitizers at a load average of 70: an `rmdir` through two moved directories returned before the second
had moved. Load was the wrong guess: 24 of 24 runs passed with eight copies on two cores. The test of `nosymfollow` had run at the same time, and the
daemon replied with no symbolic link if any reelfs mount in the caller's mount namespace had that option. The first moved directory then consumed the
call's only ESTALE retry. The check now reads `mountinfo` and counts only mounts with the daemon's device number. With `nosymfollow` on a second
mount, 4 of 4 runs failed with the same message before the change (sanitized), and 0 of 7 after it (not sanitized). A bind mount of the same file
system still counts, because a request does not identify the bind mount that its caller uses.
