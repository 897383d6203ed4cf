# Names in the kernel's cache

With [entry timeouts of zero](kernel-attribute-cache.md), a `stat` 9 deep was 10 FUSE requests and a publish 57. Waking the caller is half of
the daemon's time, so only fewer requests help.

## Roofline

A timeout starts when the caller processes the reply, and a paused daemon invalidates nothing. So a linearizable call needs one request, in which the
daemon checks its lease. A publish needs 19 with `default_permissions`: three getattrs of the root, six of the changing directory, three lookups,
and the create, getattr, getxattr, write, flush, release and rename.

## Options

Only the last one was built. The source read was that of Linux 6.1, and `fs/fuse/dir.c` of one later kernel. No Enterprise Linux kernel was read or run.

| Option | Verdict |
|---|---|
| Drop `default_permissions` | A publish would still be 33 requests. Cached names would skip the search permission, and inotify, devices and sticky links would be unchecked again. |
| Timeouts that end within the lease | Stale if the caller or the daemon stalls, and jiffies stop in a suspension. A farm worker returns to a directory only twice a second. |
| ESTALE from the first getattr, which makes the kernel revalidate the whole path | A loop of equal calls looks like one call that passes the root twice. The first needs the error, and the second must not get it. |
| `FUSE_NOTIFY_INVAL_ENTRY` or `INC_EPOCH` at a recall | They detach mounts and break `getcwd`, also for names that do not change. |
| Every call waits for all expiries | One stuck change would stop the whole mount, because an expiry needs the parent's lock. |
| readdirplus, `FOPEN_CACHE_DIR`, `FOPEN_NOFLUSH` | A listing's cost is in the getattrs of each `stat`, and `close` must release locks. |
| **Timeouts of 60 s behind the first getattr of each walk** | Chosen; `cache_barrier.h` has the rules. A mover waits no longer than before, because the recall only invalidates the parent's attributes. |

A walk through a directory with recalled names waits for their expiry. After 10 ms it asks the cluster instead, and continues if they are unchanged.
The timeout bounds the remaining wait, for a changed name in a directory whose lock a stuck change holds.

A publish passes directories whose times are not leased. They are cached with old times while no thread can be in a `stat`. By count,
a publish would otherwise be about 40 requests.

## Results

One thread, 9 deep, one run each at a load average of 30. The new build had less optimization. Counts include notifications.

| | Requests before | After | Mount CPU before, us | After |
|---|---|---|---|---|
| Warm `stat`, 170 calls/s | 10 | 1 | 751 | 72 |
| The same for an absent name | 10 | 2 | 497 | 167 |
| `open` and `close` | 14 | 5 | 349 | 48 |
| Create | 16 | 8 | 1,160 | 317 |
| Publish | 57 to 64 | 19 | 6,832, with polling | 1,476 |
| A mount's first publish | 70 | 34 | 3,232 | 5,758 |

`posix_bench --seconds 3` on a machine that ran nothing else, alternating. [Benchmarks](../performance/release-figures.md#against-020) has the later build.

| Operations/s | 0.2.0 | f8e1b3d |
|---|---|---|
| `create_shared` | 6,976; 7,919; 7,015 | 5,608; 5,365; 5,450 |
| `rename_cross_directory` | 4,229; 4,261; 4,328 | 2,877; 3,855; 3,705 |
| `publish_frame:4` | 3,289; 3,611; 3,377 | **1,334; 1,398; 1,508** |
| `stat` | 67,380; 134,120; 126,020 | 221,917; 252,270; 238,343 |
| `list_directory` | 99,256; 116,670; 116,568 | **56,906; 71,455; 58,523** |

The loss of publishes was not explained: c7cdc9e ran 2,464 to 2,862/s. Its servers counted 0.4 getattrs per create, from permission checks in a directory that
was too new for a lease. Those now use what the same call has read. A quarter of the calls in `list_directory` reached a server, because pages that were
listed during a refusal were never prefetched. The two changes were measured only together.

**`list_directory` misses its floor.** A call can start at an open directory, so that stays uncached, and each `stat` costs two getattrs, and a lookup
for its first two uses of a name: 2.85 requests, against 3 in 0.2.0. The directory has split within the last 10 s, so its times cannot be leased. Telling its permission check from
a `stat` by the caller's stack was 19% of the daemon's samples, and reading the system call 10%. [Other designs](../performance/mount-requests.md) were tried later.

Milliseconds of `scripts/benchmark commands`, alternating at a load average of about 30. The new build, d492907, had less optimization.

| | 0.2.0 | New |
|---|---|---|
| `tar x` | 11,068; 10,134; 6,076 | 9,424; 8,037; 8,668 |
| `cp -a` | 15,032; 10,854; 7,650 | 13,171; 11,796; 11,060 |
| `du` | 434; 510; 333 | **596; 633; 597** |
| `rm -r` | 2,299; 1,647; 1,476 | **3,193; 2,486; 2,606** |

## Rules that a test needs

Each was switched off once.

| Rule | Failing case of `MountNameCacheTest` |
|---|---|
| A walk waits for recalled names | `RemoteMoveIsVisibleBesideLookupsAndCreates` |
| A `stat` invalidates old times; a working directory is not cached; a rename looks its cached source up | `ChangesAreVisibleAtOnce` |
| A destination that repeats a cached source gets an alias | `OneOfTwoEqualRenamesOfACachedNameSucceeds` |
| The barrier waits for the lease | `FirstGetattrWaitsForTheLease`. The read of the directory's permissions renews the lease too, so only a name in the walk's first directory shows it. |
| An expiry waits for callers that have not processed their reply | `ExpiryWaitsForCallersWithAnUnprocessedReply` |

The rename test also found a defect in 4 of 4 runs. If another thread had just cached a directory, a repeated rename sent two lookups in a row, and the
second was taken for its destination. That ancestor got an alias. The caller's stack now excludes the steps of a walk.

## What older kernels cannot do

- **`MAP_SHARED` of an `O_APPEND` descriptor.** An atomic append needs `FOPEN_DIRECT_IO`, because the page cache splits a write. In Linux 6.1,
  `fuse_file_mmap` returns ENODEV for that flag without a request, and the open cannot know that a mapping will follow.
- **SIGKILL of a caller in another PID namespace.** `request_wait_answer` sends one INTERRUPT for any signal, and then waits uninterruptibly for a request
  that has been read. The request has the thread id 0. Answering every INTERRUPT would give programs with handlers EINTR for a change that may take effect.
