# Fewer FUSE requests per call

[The kernel's permission checks](kernel-permissions.md) put a getattr before every lookup. In a profile of a mount at 170 `stat` calls/s, context
switches and wake-ups were 45% of the samples, and no function of reelfs had over 1.3%. So the number of FUSE requests decides the cost.

[Caching names](kernel-name-cache.md) has since replaced the timeouts of directories below.

## Roofline

With entry timeouts of zero, a walk of n components needs n lookups and one getattr of its first directory. Each request is one `read` and one
`writev`, and one `epoll_wait` and one failed `read` if the daemon sleeps. Counted by `strace` for n = 9:

| | FUSE requests: 0.2.0 | With permission checks | Now | Roofline | Server requests: before | Now |
|---|---|---|---|---|---|---|
| Warm `stat` | 10 | 19 | 10 | 10 | 0 | 0 |
| Warm `open` and `close` | 12 | 22 | 13, and one notification | 13 | 0 | 0 |
| Create with `O_EXCL` | 12 | 23 | 16 | 13 | 2 | 1 |
| Publish | 33 | 64 | 57 | 35 | 6 | 4, or 5 without `O_EXCL` |

A rename's two walks keep their getattrs, because `LookupHistory` recognizes the rename's two names by the absence of one.

## Attribute timeouts

| Option | Verdict |
|---|---|
| A timeout within the lease, invalidated by the recall | The timeout starts when the caller is next scheduled, and a paused daemon invalidates nothing. This was the fault of `--kernel-cache`, whose code is gone. |
| Read the caller's path, and give old times to directories that are not its last component | Symbolic links, `..` and a concurrent `stat` of the directory all show those times. |
| The shortest timeout, only for nodes that no call reaches without a lookup | Chosen; see `attribute_cache.h`. Every call asks the daemon at least once, so it needs no clock and no recall. |

A `chdir` or an `O_PATH` open sends no request of its own, so each walk reads `/proc/TID/syscall` once. The end of such a reference is invisible,
so every directory on that path stays uncached until the kernel forgets it. The first measurement showed no gain, because its `mkdir -p` had
entered every directory.

The first version cached a node again after its last close, and so missed `O_PATH` on `/proc/self/fd/N`, which sends no request. Now an opened node stays
uncached too, which costs one getattr in each later walk through it. The table above predates that. The system call's number is also wrong for a
32-bit program and for a worker of `io_uring`; both are recognized by their stack pointer.

A directory is cached only while its times are leased. The mount requests that lease after 4 permission checks, or 32 in creates, and never for a
split directory.

## Entry timeouts

A lease cannot cover them either. But the first getattr of a walk could wait until every recalled name has expired, which would be strict. That
was not built: `chdir`, `rmdir` and the rename of a directory need their lookups, so they would wait too, and the timeout must outlast the
interval between calls. An unsafe prototype with 100 ms for leased directories gives the possible gain. Mount CPU per `stat`, 9 deep, with pauses of 5.5 ms,
on three 8-core virtual machines that also ran the servers:

| | us per call |
|---|---|
| 0.2.0, which polled for 2 ms after each call | 2,525; 2,400; 2,608 |
| Now | 583; 1,183; 466 |
| The prototype | 258; 450; 208 |

3% of a core at 170 calls/s is 176 us, so **both miss the floor** there. On the loaded development machine, runs took 181, 315 and 421 us, and 737 under the profiler.

In `farm` with 594 mounts and three servers, one run each, a call cost 518 us of mount CPU, 499 after creates also leased their ancestors, and 489
with the prototype instead. A worker returns to a directory only twice a second, so **a useful entry timeout would have to last seconds**, and so would that wait.

## Lookups that the servers repeat

A lookup does not say whether it is the last of its path, and a wrong guess is a wrong `ENOENT`. Two getattrs in a row also occur for `a/./x`, and
the path's text fails for `link/x` with `link -> x`. `/proc/TID/stack` is exact, and costs about 45 us. It also tells a permission check from a `stat`.

Without `O_EXCL` the lookup stays: a read-only bind mount or a security module can refuse the create but permit the open of an existing file. The
lookup of a rename's source stays, because the kernel refuses some renames by the source's type.

## Side by side with 0.2.0

`posix_bench` for 2 s on three 8-core machines, each with its own three nodes and 8 mounts. The new build includes the new leases.

| Operations/s | 0.2.0 | Now |
|---|---|---|
| `stat` | 37,114; 41,946; 46,920 | 33,004; 24,683; 29,166 |
| `list_directory` | 54,512; 49,059; 60,594 | **18,896; 17,982; 19,151** |
| `rename_cross_directory` | 1,394; 1,337; 1,438 | 1,094; 998; 1,062 |
| `create_shared` | 3,222; 2,926; 3,400 | 3,096; 2,812; 2,984 |
| `publish_frame:4` | 1,287; 1,133; 1,255 | 1,127; 1,082; 913 |

A `stat` in a split directory has a fourth FUSE request, and reads of `/proc` were 17% of the daemons' samples in `list_directory`. A run of 12 s
reached 27,957/s, so the cold start also counts. Most of that loss came from [the leases](leases.md#split-directories), and these figures predate the fix. A rename has two more getattrs per walk.

Two runs with the kernel's headers: `tar x` took 3.5 and 5.0 s in 0.2.0, and 3.7 and 3.9 s now; `cp -a` took 2.8 and 3.3 s, and 4.3 and 3.6 s now.

## Working directories

`getcwd` sends no request. `MoveWatcher` leases the names of the directories that a `chdir` has passed, and looks a recalled one up every 400 ms
until it is leased again, because the recall precedes the move. An idle shell had its new path after 418, 404 and 415 ms.
