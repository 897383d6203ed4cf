# Permission checks in the kernel

Without `default_permissions` the kernel checked nothing for inotify, devices and sticky directories, and Linux 6.1 took one user's refused
lookup for a removal. With it, and attribute timeouts of zero, each step of a path walk is a getattr and a lookup.

## Cost

One thread, three nodes, three alternating runs, at a load average of 30 to 60. Times are medians.

| | FUSE requests before | After | Before, us | After, us |
|---|---|---|---|---|
| Cached `stat`, 2 deep | 3 | 5 | 83, 90, 82 | 141, 168, 156 |
| Cached `stat`, 9 deep | 10 | 19 | 329, 343, 274 | 597, 563, 544 |
| Publish, 9 deep | 33 | 64 | Too noisy | Too noisy |

A publish still sends the servers five operations, because of two measures:

- The getattr of a permission check looks like that of a `stat`, and a changing directory's times cost a request to each partition. If the
  attributes are not cached, the mount reads the caller's system call, and answers all but a `stat` under the path lease.
- The kernel checks a new file for no rights after a create. That cost a sixth operation, and is now answered from the create's reply.

Not avoided, by reading: a `stat` through a changing directory reads that directory's times, a cold path costs two round trips per
component, and opening a file without a lease costs one more.

## Winning the requests back

Neither option was built.

| Option | Requests for n components | Objection |
|---|---|---|
| Attribute timeouts under the lease, with `INVAL_INODE` at a recall and at the expiry | n | A timeout starts when the caller processes the reply. If the caller and the daemon both stall beyond the lease, as in a paused virtual machine, the next `fstat` is stale. That needs a new assumption. |
| Short entry timeouts for directories, with attribute timeouts of zero | n + 2 | Strict by reasoning: the parent's getattr precedes each use of a name, and can wait until a name that has changed has expired. But renames and `rmdir` would no longer send the lookups that show which directory the kernel has found, and only tight loops would hit. |

## What went wrong

- A lookup's reply carried old attributes of a directory, which was harmless while the kernel checked nothing. Another thread's check can
  use them, so they now have current permissions.
- The promise check found 9 violations in 274,890 calls. Seven were listings that the recorder opened as `.` without search permission,
  which POSIX refuses. Two were renames that gave EACCES where the model had no destination directory: the kernel checks the mode of a
  directory that another client has removed. Such a directory now passes that check.
- The kernel lets a squashed root pass, and the servers' refusal then invalidated the dentry as before. The mount confirms the dentry, and
  refuses the getattr that follows.

## The old mode after a remote chmod

`fuse_change_attributes` ignores a reply if another reply or a write has advanced the inode's `attr_version` since the request, and
`fuse_permission` then checks the mode that it had. Now a getattr that reports changed permissions first waits for a thread of the daemon,
which opens the node by file handle and repeats `statx` until the kernel's copy matches. Writes can overlap every getattr, so from the
fourth attempt it also sends a setattr, whose reply is always applied. Unchanged permissions cost a comparison.

| Wrong results after a remote `chmod`, one run | Before | After |
|---|---|---|
| A directory beside six starved `fstat` loops, 300 checks | 8 | 0 |
| A file beside them, 300 checks | 7 | 0 |
| A file that is also being written, 300 checks | 148 | 0 |
| A directory beside relocations, 1,000 checks | 3 | 0 |

The first three loops took 3, 3 and 9 s instead of 2, 2 and 3 s on a loaded machine. A first test without starved threads failed only for
the written file. Two options were rejected by reading. `INVAL_INODE` with ESTALE gives one repetition, which can lose the same race. A lookup
under a reserved name, as for sizes, needs the root's lock and would move a directory's dentry. The kernel applies the replies to setattr,
link and create without a version check, so a delayed one can still restore the old mode; that was not reproduced or fixed.
