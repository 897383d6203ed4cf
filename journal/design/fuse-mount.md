# The FUSE mount

The measurements here were taken on a 32-core machine with a load average of 60 to 110 from other
processes. They show correctness, and say little about speed.

## One thread

The event loop that talks to the cluster also reads `/dev/fuse`, so a request has no handoff inside
the daemon. libfuse's own loops would add one in each direction; they were not built. A write hands
its request buffer to the write buffer, so a 1 MiB write is not copied there.

Only page cache invalidation, after a lock or an append, runs on other threads: the kernel waits in
it for reads that the loop must answer. A daemon that gets SIGKILL during that wait can keep the
device open until the connection is aborted (`umount -f`). That happened in 2 of 28 kills under racing
truncations, mappings and locks from two mounts. A [watchdog](#a-daemon-that-cannot-finish-its-exit) now aborts it.

## Flags that libfuse 3.14 drops

`do_init` in libfuse 3.14.0 accepts `FUSE_CAP_PARALLEL_DIROPS` and `FUSE_CAP_HANDLE_KILLPRIV` but
never copies them into its reply, and does not know `FUSE_HANDLE_KILLPRIV_V2`. The mount installs a
`writev` hook through `fuse_session_custom_io`, and sets the three bits in the INIT reply if the
kernel offered them. None changes a message's layout. The alternatives were a private copy of a newer
libfuse, or the raw protocol.

## Moved directories

When a lookup returns a directory that the kernel already has under another parent, the kernel moves
its dentry. That fails with ELOOP if its old view makes the directory an ancestor, and with ESTALE if
it cannot take the rename lock at once. So a directory gets a new node id under a new parent, and the
kernel never sees an alias. `st_ino` does not change. The mount's own renames keep their ids.

The cost: after another client moves a process's working directory to another parent, relative paths
and open files keep working, but `getcwd` and `..` do not follow the move. That was a wrong answer in the studio's own
scenario, and [one node per directory](moved-directories.md) has replaced this design.

## Permissions

The server checks permissions. `default_permissions` would add a getattr to each step of a path walk,
and on a split directory that getattr fans out to every partition.

Without it the kernel opens a FIFO with no check at all. That failed 15 cases of pjdfstest's
`open/06.t`, and nothing else (8,783 of 8,798). Now the lookup of a FIFO or socket on which the
caller lacks a right reads `/proc/<id>/syscall`, and refuses an `openat` or `connect` that the mode
forbids. It is not a security boundary: `O_PATH` and io_uring get around it. The data of a FIFO never
leaves the client machine. [The kernel's own checks](kernel-permissions.md) have since replaced this.

Supplementary groups are read from `/proc` for each request that needs credentials, except for root.
Caching them by process id would be wrong after `setgroups`. Trying without groups first would be
wrong for a mode such as 0604. Only the descriptor of the status file is cached.

## Smaller choices

- `stat` of a file with buffered writes flushes them. Otherwise the modification time would change
  after the `stat`, and git would see a modified file.
- `O_APPEND` handles bypass the page cache, which would split an append at page boundaries.
- `opendir` fetches no entries, because programs open a directory, change it and then list it.
- Pages are kept across an open only if the change counter is that of an earlier open whose own
  invalidation is known to have finished.

## readdirplus

Seconds for a tree of 1,308 entries, three alternating runs, three nodes:

| | Off (default) | `--readdirplus` |
|---|---|---|
| `find` | 0.38, 0.25, 0.18 | 0.36, 0.23, 0.25 |
| `ls -lR` | 1.31, 0.32, 0.28 | 0.45, 0.39, 0.33 |

Only the first `ls -lR` differs by more than the noise, and there the other mount's runs had already
warmed the servers. The mount has no such option now: the kernel caches no attributes by default, so it would not use them.

## Outside test suites

| Suite | Conditions | Result |
|---|---|---|
| pjdfstest | Three nodes, one mount | 8,798 of 8,798 |
| fsx | Five nodes, three mounts, ten instances on separate files, 93 node kills and restarts | No mismatch in 1,170,721 operations |
| fsstress | The same cluster at the same time; nine processes on three mounts in the same directories, 54,000 operations | No EIO, ESTALE, ELOOP or hang; `fsck` clean |

Eight fsx instances ran 125,000 operations each, one of them with `O_DIRECT`. The two slowest (8 MB
files; frequent reopening) were stopped after 78,402 and 92,319.

A mount that was stopped with SIGSTOP lost its lock to another mount after 70.9 s. After SIGCONT its
handles with a lock or a buffered write returned EIO, and its other handle and new opens worked.

## Review of the change to the signal test

c61bc36 gave the two readers of `OnlyAFatalSignalEndsAReadThatWaitsForTheCluster` different names. A second reading, not by its
author, found the new test at least as strict as the old one. The signals, the timeouts and both assertions are
unchanged: the killed reader must exit while every node is stopped, and the other must return the content.

With one name, only the first lookup reached the mount; the kernel held the second in `d_alloc_parallel`. If the killed
reader came second, no mount could have passed. If it came first, the other reader had no request at the mount when its
signal was sent. Now both have one in every run. The queued lookup is a limit of the kernel, and `docs/guarantees.md`
states it.

## Zeros during concurrent appends

`AppendsOfTwoMountsStayWhole` failed once on a loaded machine: two reads returned zeros at a former end of the file. The
stored content was right. A reproducer has two mounts append 100 bytes at a time while 5 to 22 threads follow the file
on one of them, pinned to few cores beside a spinning thread. It showed three separate races:

| Mount | Reads with zeros |
|---|---|
| Unchanged | 128 of 8,380 |
| Invalidates the padded page before a reply that raises the size | 3 of 199,000 |
| Also waits for preempted readers | 45 of 288,000, on a busier machine |
| Also raises the size itself, by storing the last byte (which lost data; see below) | 0 of 215,000 |
| The same with a store from a null pointer (chosen) | 0 of 99,000 |

1. `fuse_change_attributes` writes the new size and invalidates the pages afterwards.
2. `filemap_read` takes its pages and then reads the size. A reader that is preempted in between keeps a page that has
   been invalidated. Every read that can reach the padding sends a getattr first, so the mount knows those threads, and
   waits until each has blocked or run for 1 ms. This race was found by reading; the second row does not separate it from
   the third. It later [caused a deadlock](mount-callers.md#the-wait-for-preempted-readers).
3. `fuse_change_attributes` also calls `truncate_pagecache` with the new size, which zeroes the rest of a page that a later
   read had filled. The caller invalidates that page next, but a second reply can raise the size first. The sign was that
   up to twelve readers saw the same 100 zeros.

A store at the new end raises the size and zeroes nothing, so no reply raises the size of a file that is open for reading.
The kernel ignores a store of no bytes, which `CounterUnderLockLosesNoIncrement` showed. Storing the file's real last byte
**lost data**, in 195 of 200 runs of a reviewer's program: after `fallocate`, an `fstat` looked like growth, and the stored
byte replaced a newer one in a dirty mapped page. Tracking the kernel's size exactly would have left races, so the store
now has a null data pointer. The kernel raises the size first, and then fails the copy. That order is not documented;
`CounterUnderLockLosesNoIncrement` fails on a kernel without it.

The store also repairs a fault of the first attempt: an invalidation makes the kernel ignore the reply that follows it, so a
read under a lock could have stopped at the old size.

Not built: `FOPEN_DIRECT_IO` for every file, which gives up the page cache for textures, and shared mappings before
Linux 6.6.

## Zeros behind the end of a truncated file

The promise check found a lock holder that read 262,144 bytes from a file of 109,062, which another mount had truncated under the
previous lock. That occurred in 26 of 594 rounds at 36ffa06 beside other readers, and in 70 of 662 with one large read. The lock dropped the pages
but left the kernel's size, below which a read asks for no attributes. Only a short reply then lowers it, and
`fuse_read_update_size` ignores that reply if the attributes have changed since its request. An empty reply to another reader, or to read-ahead, is such a change.

| Option | Verdict |
|---|---|
| `FUSE_CAP_AUTO_INVAL_DATA` | A getattr before every cached read, and the kernel can ignore its reply for the same reason. |
| Fail a doubtful read, so that the kernel repeats it | It repeats only read-ahead. The second failure reaches the application. |
| `fstat` the caller's descriptor through `/proc` | An open has no descriptor yet, and it needs the right to trace the caller. |
| Look the file up through the mount point | Chosen. `statx` without a sync also shows whether the kernel has taken the size. |

The first fix made the lookup only after a smaller size. The checker then showed that `sendfile` under a lock always stopped at an
earlier, smaller size, since it sends no getattr. So the lookup follows any change of the size that this mount did not make. A lock's
reply has no attributes, so a lock on a file that is open for reading costs one more read. The thread that makes the lookup has its own descriptor table: otherwise a daemon that is
killed meanwhile could not close the device. With the reproducer, 15 of 1,287 rounds failed before and 0 of 2,154 after, in eight ways of reading.
`LockOrOpenAfterRemoteTruncationSeesNoZeros` failed in four of four runs before.

That version repeated the lookup until the kernel took it. A reviewer made an `open` wait for 3.5 s, until a local writer had exited:
each write makes the kernel ignore the pending replies. A second attempt therefore calls `utimensat` on the same name, which the mount
answers without a change. The kernel applies that reply unconditionally, under the inode's lock.

## Two winners of one rename, again

The recorder found one such rename in 733,037 calls, and a reproducer 534 in 3,109 rounds at 36ffa06. If the loser's entry for the
destination is stale, the kernel looks that name up twice. The first lookup overwrote the mount's record of the source, so the second
was not recognized as the source's inode. A record now also keeps what the last lookup of another name found.

## A live directory that the kernel marked as dead

The promise check on separate machines found two renames in 571,410 calls that returned ENOENT for a name that existed. The
cluster deletes by name, but after a success the kernel sets `S_DEAD` on the inode that its own lookup had found. If another
client exchanged two directories in between, the survivor was dead on this mount: empty listings and ENOENT, also by path.
Release 0.1.0 has this fault. `DirectoryThatEscapesADeletionStaysUsable` failed in 112 of 200 rounds before the fix.

| Option | Verdict |
|---|---|
| Give the survivor a new node at its next lookup | Repairs paths, but not descriptors and working directories. |
| Delete only the inode that the kernel found, and return ESTALE otherwise | The kernel repeats a call once, so a second race would reach the application. |
| The same, and the repeated lookup gets a node of its own | Chosen. That node can be marked dead, so the second attempt needs no condition. |

The conditions are methods of their own, because release 0.1.0 refuses a message with an added field.

A rename of a name onto itself needed more: the kernel sends it if the name changes between its two lookups, and then kills
the target of a rename that deleted nothing. The mount now answers that with ESTALE at once. In 1,600 such calls beside three
threads that kept exchanging or moving the directory, none died, and one returned ESTALE to the caller. The probable cause is
a failed lookup within the repeated attempt, which ends the mount's special treatment of it.

## ESTALE that reached the application

The sections from here on were measured on Linux 7.3, where all 23 mount tests passed unchanged. The kernel's behavior was read
in the source of 6.12. A recent `fuse_notify_store` of the main line still raises the size before it copies.

One mount repeated a call for 8 s (before) or 16 s (after) while two others changed the same name:

| Call | The other mounts | ESTALE before | After |
|---|---|---|---|
| `rename(x, x)` | Exchange `x`, and move it away and back | 2 of 8,101 | 0 of 11,367 |
| `rename(p/x, p/x)` | Exchange `p`, and exchange `x` | 1 of 840 | 0 of 3,472 |
| A rename over `x` | As in the first row | 8 of 662 | 0 of 1,517 |
| An exchange across parents, beside three threads that `stat` | Exchange both names | 2 of 3,910 | 0 of 11,379 |
| `chmod`, `utimensat` | Replace the directory | 123 of 3,171 | 0 of 10,466 |
| `rmdir`, `stat`, `access`, `open`, extended attributes, and changes of a file | Replace it | 0 of 18,987 | 0 of 43,462 |
| `open` with `O_CREAT` | Create and remove a symbolic link | 60 of 2,992 | 204 of 5,953 |

On Linux 6.1 the fixed mount also returned ESTALE only in the last row. There were three causes:

1. **The repeated attempt lost its alias.** The guess above was right: a revalidation can fail and the lookup behind it succeed.
   A replaced parent also changed the key of the record. A retry is now identified by its thread and last component. It ends with
   the thread's next request that is no part of a path walk, and applies only while `/proc` shows the same system call.
2. **The node table recorded the wrong move.** It took a rename's directory from the last lookup of that name by any thread, but
   revalidations run without the parent's lock. The kernel then had the node under another parent than the table, and
   `__d_unalias` returned ESTALE from later lookups. The table now uses the renaming thread's own lookups.
3. **The servers refused attribute changes of a removed directory.** Linux accepts them, and now the servers do too. Removing only
   the check made the call retry until the directory was reclaimed, because the plan updated a partition that no longer existed.

Not fixed:

| Fault | Option | Why not |
|---|---|---|
| `O_CREAT` beside a symbolic link. The reply to a create can only carry a regular file. | Answer the repeated lookup with the link that the create found | If that attempt ends early, a later call gets a stale link. That would trade an error without an effect for a wrong answer. |
| | Create the file during the repeated lookup | A lookup can be cancelled, and a change must not be. |
| EINVAL and ENOTEMPTY from a handle's old ancestors | An alias for each directory that a rename looks up | It needs a read of `/proc` in every lookup of a directory, and that does not tell the last component from the others. |
| EISDIR and ENOTDIR from two instants | Give the destination the source's type, so that the servers decide | The same: the lookup could belong to the walk. |

So the recorder's exemption of those refusals stays.

## A refresh of the size that fails

The refresh ended silently after 16 attempts, when the mount point was gone, and when a lock could not read the attributes.

| Option | Verdict |
|---|---|
| No limit on the attempts | A permanent mismatch would block a lock call, which no signal ends. |
| Keep a descriptor of the mount's root | `umount` would fail with EBUSY. |
| Fail every such open and lock | A job on a lazily unmounted file system could not open any file that has changed. |
| Raise the size by a notification; after a shrink, open with `FOPEN_DIRECT_IO` and fail a lock | Chosen, with 64 attempts. |

The failed lock stays held, because its release could also end a lock that the owner had before.

Reading the code showed one more race, which was not reproduced: a store that raises the size could wait in its worker thread
until after a refresh had lowered the size. The refresh now waits for such stores. The sizes' three counters became one version.

With four threads that read beside it, on a writable and a read-only mount, 8,885 handoffs by lock or open were all right. Of 6,032
locks beside four threads that kept truncating the file, none failed.

**Attributes in a lock's reply were not built.** A write-only descriptor omits the second read, which shows the possible gain. The
median of a lock, a write and an unlock was 915, 931, 604, 1,070, 1,140 and 800 us without that read, and 915, 1,112, 935, 1,702,
1,388 and 1,482 us with it, alternating on a loaded machine. That is about a quarter. But nodes of earlier releases would refuse the new method, so
both paths would stay, and a lock would have to change its method between resends. No workload of the studio takes locks at a high rate.

## A daemon that cannot finish its exit

| Option | Verdict |
|---|---|
| Send notifications through a cloned device | Closing the first device ends only the requests that were read. The others wait for the last device. |
| The kernel's request timeout | It would also abort a mount that waits for a quorum, and Linux 6.1 lacks it. |
| `umount -f` from another process | Writers would then reach the directory below the mount point. |
| A child process that writes to the connection's `abort` file | Chosen. |

The blocked thread keeps the daemon's descriptors open, so no pipe reports the death. `PR_SET_PDEATHSIG` worked for SIGKILL, but
after a crash the main thread waits for the core dump and does not exit. So the child reads the daemon's status twice a second.
`KilledDaemonTest` stops the daemon until it finds an invalidation blocked, and failed for both signals before.

## Mounts by a user other than root

Nothing had to change. `UserOtherThanRootMountsAndUnmounts` covers `fusermount3`, supplementary groups, the inspection of a system call
and the refresh of the size. Yama was not active in the test's kernel, so `ptrace_scope` above 0 is untested.
