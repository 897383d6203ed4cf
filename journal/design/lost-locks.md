# A lost lock stays in force on its mount

[The fence of the whole mount](mount-fence.md) has replaced the rule and the search for holders below.

[The fence](lock-covers-other-files.md) refused an expired holder's changes, but its mount gave the lock to the next local process at once. Both share one page cache, and neither a store nor
the copy of a `write` sends a request first. [The review](../reviews/lock-files-and-expiry.md) found the consequences: the next holder read refused bytes, and its stores were discarded with the expired holder's.

## The rule

An expiry ends a lock on the servers. On its own mount it ends as on a local file system: by an unlock or a close. Until then it excludes the other owners, and its holders change nothing.
No next holder shares pages with an expired one, so nothing has to tell their bytes apart. The end of the lock discards the holder's stores, and the next grant drops the pages of a failed write.

| Option, none of them built | Why not |
|---|---|
| Refuse every change of the mount, or of the holder's user | Needs no `/proc`, but one idle holder fails every render of the machine |
| Fence only the locked file, as 0.4.0 and NFS do | 2,984 duplicates in 6,268 increments under lock files |
| Take the lock again if nobody has held it meanwhile | The best for locks that programs keep for their lifetime. The lock's shard would have to log the conflicting grants since each expiry |

[Separate pages for later opens](../bugs/mount-locks/expired-holder-fails-later-stores.md) had failed earlier.

**Cost.** `evict` frees a hung process's lock only for other mounts. A program that takes a second `flock` before it closes the first descriptor now waits for itself, as on ext4.
The suspension of the fence for such a program is deleted: it let one thread write under the lock of another. Three tests had locked again beside the expired holder, and now release first.
A POSIX owner that requests its own lost bytes gets `EIO`, because a grant would look like an upgrade without a gap.

## Who holds a lock

A caller is fenced if it or an ancestor has the locked file open, and has not opened it separately. That is read when the change arrives, so the search of all processes is deleted, and a reparented process counts.
A byte-range lock stays with its requester while that has the file open, because a POSIX lock is not inherited and FUSE does not distinguish an OFD lock.

- The first version kept no state, and committed a store during the close of the lock file: `/proc` omits a descriptor before its flush. A process now stays a holder once it has been seen with the file.
- Shared locks are fenced too. A program that keeps one can no longer save after an expiry until it closes that file; the third option above would remove most of that cost.
- That first fenced SQLite for ever after a rollback. It unlocks in two calls, and omits the second after an error. An unlock therefore ends all lost shared ranges of its owner.
  After an expiry within a commit, its exclusive range stays until the connection closes.

## What no daemon can prevent

| Case | Proof | Control | Report |
|---|---|---|---|
| A process without the lock reads a refused write | `fuse_perform_write` copies to the page before it sends the request | `passthrough_ll` of libfuse 3.14 on Linux 7.3, with `ulimit -f 0`: a mapping shows `bld` after `pwrite` has failed, and the file has `old` | The writer gets `EIO` |
| A process without the lock stores to a file that the holder has open with `O_RDWR` | [Equal requests](stores-to-mappings.md) | The same entry | `msync`, `fsync`, `close`, and now that process's next unlock of any file |
| An unrelated process writes for the holder | Its requests equal those that it makes for itself | None | None |

## `/proc/locks`

It was still read whenever the opener's descriptor could not be inspected within 10 ms: on a busy machine, and for a mapping without a descriptor. Now only that descriptor's `fdinfo` is read, within 100 ms.
A lease that it does not show is broken by the daemon's open, as by any reader's; nothing is lost. An invalidation in those cases would keep the lease, but can lose direct I/O.

Ranges of three alternating runs' medians, for isolated calls on three nodes, with development builds at a load of 40:

| | Before | After |
|---|---|---|
| `flock` and unlock, no other file | 1.9 to 3.4 ms | 1.7 to 3.2 ms |
| Beside an `O_RDWR` descriptor | 3.2 to 5.1 ms | 3.7 to 4.8 ms |
| Beside a mapping without a descriptor | 37 to 46 ms | 3.0 to 5.7 ms |
| SQLite query | 7 to 18 ms | 10 to 17 ms |

The guess that SQLite still paid for `/proc/locks` was wrong: at a load of 7, `strace` showed no such read for the second and fourth row. Each of its lock calls starts a thread that opens and synchronizes the file.
The cost of a change beside a lost `flock`, which now reads the descriptors of the caller's ancestors, was not measured.
