# Each lock call visits every open file of its mount

**Found by** an independent tester (a model), in find 5 of the studio's workloads. The grant is fixed. **The release is still open.**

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

**What remains.** A release syncs every cached `O_RDWR` file. A grant sends one request for each open file in a directory that keeps changing, and the first one after an open visits that file.

**Tests.** `MountLockFileTest.KnownIssueUnlockOpensNoUnchangedFile`, `GrantRefreshesAFileThatEarlierGrantsFoundUnchanged` and `OpenFileIndexTest`.
