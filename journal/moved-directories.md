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
| Reach nodes with `open_by_handle_at` | Needs `CAP_DAC_READ_SEARCH`. Not built. |
| Let the kernel try, and finish the move before its second attempt | Chosen. That attempt begins with a getattr for which no lock is held. A thread of the daemon looks the path up, and after ESTALE renames it, which waits for the locks. |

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
