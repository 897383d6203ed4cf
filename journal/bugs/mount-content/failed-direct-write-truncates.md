# A failed direct write truncated the file, and with it another client's synced data

**Found by** an independent tester (a model) of mounts, find 1.

**Symptom.** Two mounts wrote separate tiles of one file. After one `O_DIRECT` write had failed with `ENOSPC`, `EIO` or `EFAULT`, none of the other mount's 1 MiB remained.
A failed asynchronous write also restored the size of a file that another client had truncated.

**Cause.** `fuse_direct_IO` ends a failed write beyond the kernel's size with `fuse_do_truncate`, a setattr to that size. The mount took it for an `ftruncate`.

**Fix.** The kernel ignores the result of that setattr, so a refusal is safe for both senders. The mount keeps a range of the sizes that the kernel can have had since the inode lock
was last taken (`PossibleSizes`), and decides a setattr with a handle as follows.

| Its size | Its caller | Reply |
|---|---|---|
| Outside the range | Any | Truncates |
| Inside | Known to be in `ftruncate` | Truncates |
| Inside, and the file has that size | Any other | Sets only the modification time |
| Inside, and the file has another | Any other | `EINTR`. The mount then gives the kernel the current size, so a repetition succeeds. |

A failed inspection therefore causes an error, and never a loss.

**Rejected.**

- Telling the two requests apart. `ftruncate` sets `ATTR_MTIME`, but the kernel omits the time from a truncation with a handle. The getxattr of `security.capability` can precede both.
- Ignoring only the setattr that follows a failed write. After `EFAULT` or a kill, the daemon has seen no write.
- `FOPEN_DIRECT_IO` for `O_DIRECT` opens. `fcntl` can set the flag later, and asynchronous writes take the same path.
- Comparing with the kernel's present size. Another thread's `stat` can change it after `fuse_do_truncate` has read it.
- Success without a change for an unknown caller, which would be a wrong answer to its `ftruncate`.

**Test.** Five of the eight cases of `MountFailedDirectWriteTest` failed before the fix. Half of them use a daemon in its own PID namespace. The report's script passes.

A second tester (a model) found two mistakes in the first version, both for callers that cannot be inspected. `ftruncate` after `O_TRUNC` gave `EINTR` beside another writable descriptor,
so the newest handle now has a range of its own. A truncation to the present size kept setuid, which a hole beyond the end now clears. Each has a further case of that test.

**Cost.** For a caller that cannot be inspected, `ftruncate` gives `EINTR` if another client has changed the size since the caller's open or lock, and the new size lies between
the old and the current one. Such a daemon also sends itself a setattr when a lock or an open finds a changed size of a file that is open for writing. A failed direct write can still
advance the modification time.
