# Each lock call visits every open file of its mount

**Found by** an independent tester (a model), in find 5 of the studio's workloads. Both the grant and the release are fixed.

**Symptom.** The tester's SQLite transaction took 618 to 1,596 ms beside 2,000 files that had only been read, and 28 to 40 ms on another mount.

**Cause.** A release must commit the stores to all mappings. Neither `mmap` nor a store to a cached page sends a request, so the mount opened and synced each cached `O_RDWR` file. And a grant read the attributes of every open file.

**A fix of the release, which was reverted.** It is in the commit "Visit only changed open files in a lock call". The kernel lists each inode with a dirty page, and debugfs shows the lengths of those lists for one file system. If they are empty, the mount waits until it has received the queued write-backs,
and then collects only the files that have had a change request or a write-back since their open. Those keep the old way, because the kernel withholds write-backs during a truncation or an `fsync`.
Any failure to read the lists counts as dirty.
By reading, it could lose a store. The flusher can write a file's first dirty page while a thread that truncates or syncs that file is preempted before its request. The kernel then withholds the write-back and lists no inode.
From Linux 6.16 on, `sync_file_range` waits for that page, and debugfs has no exact count of such pages.

**Fix of the grant.** `OpenFileIndex` omits a file that has had no such request, from a refresh under a lease until that key is recalled.

| Option, not built | Why not |
|---|---|
| One `syncfs`, which visits only dirty files | Recent kernels do not wait for a FUSE file system in it (`SB_I_NO_DATA_INTEGRITY`) |
| Drop the pages of idle files, which then cannot be dirty | It loses [direct I/O into a mapping](../mount-content/pinned-pages-dropped.md) without any remote change |
| Keep a descriptor of each file | It breaks leases, keeps the mount busy, and still costs one call per file |
| The page counts in the same file of debugfs | They are summed per CPU in batches, so one page does not show |

Medians of `flock` in ms, beside files of 100 directories that are open with `O_RDWR` and have been read. Three alternating runs at a load of 90; the new mount is a development build.

| Open files | Lock before | Lock after | Unlock before | Unlock with the reverted fix |
|---|---|---|---|---|
| 2 | 1.3; 6.3; 1.9 | 1.2; 2.0; 1.1 | 4.6; 9.2; 4.6 | 0.8; 1.9; 1.0 |
| 15,000 | 123; 132; 134 | 1.0; 3.9; 0.9, and 128 to 294 for the first | 835; 929; 773 | 1.9; 5.1; 1.8 |

With both fixes, the tester's transaction took 59 ms beside 2,000 files, and 63 ms on another mount.

## The fix of the release

A store needs a page, and the kernel adds a page to its cache before it sends the read or write that fills it. So a file that is seen without any page needs no visit until its next such request.
A release among more than 16 cached files calls `posix_fadvise(POSIX_FADV_DONTNEED)` for the idle ones. Unlike an invalidation, that keeps every dirty, mapped or pinned page, so it loses no direct I/O.
The policy only chooses what to evict. Only the check for pages, with no request since before it, removes a file from `WritableCacheIndex`.

| Check for pages | Verdict |
|---|---|
| `cachestat` | Chosen, from Linux 6.5 |
| `FUSE_NOTIFY_RETRIEVE` of each page | Chosen for older kernels, mounts without root and leased files. It covers files that are cached up to 1 MiB and have not shrunk, and 16 pages per cached file in each release. |
| `mincore` | Rejected by reading. It omits a page whose synchronous reader has its reply and has not run yet. And the daemon's `munmap` would wait for its own write-backs under its `mmap_lock`. |

A file is idle after one release without a read per 4 MiB, and twice as many after each eviction. So one that is in use is read again once per doubling of its releases.

Medians of 15 unlocks in ms, beside 15,000 files as above. Three alternating runs at a load of 50 to 60; the old mount is a release build and the new one a development build.

| Open files | Before | After | The first unlock before | After |
|---|---|---|---|---|
| 2 | 1.4; 3.0; 5.4 | 5.0; 6.4; 2.3 | 1.7; 5.5; 2.0 | 6.6; 5.6; 7.5 |
| 15,000 | 602; 454; 460 | 1.6; 3.7; 2.5 | 738; 514; 589 | 637; 620; 674 |

The tester's transaction took 25 ms beside 2,000 files and 23 ms on another mount, against 817 and 42.

**Cost.** An evicted file is read from the cluster again.

**What remains.** The first release after a file's read visits it, and so does every release while the file has a mapped page. Without `cachestat`, that also holds beyond 1 MiB.
A grant sends one request for each open file in a directory that keeps changing, and the first one after an open visits that file.

**Tests.** `UnlockOmitsIdleFilesAndCommitsEveryStore` failed without the fix on Linux 6.18 and 6.1. The first release remains an expected failure, `KnownIssueUnlockOpensNoUnchangedFile`.
It needs a list of dirty files from the kernel. The grant has `GrantRefreshesAFileThatEarlierGrantsFoundUnchanged` and `OpenFileIndexTest`.
