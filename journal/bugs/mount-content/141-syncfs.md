# `syncfs` does not commit

**Found by** the independent test of suspected bugs, find 29.

**Symptom.** After `syncfs` and the death of the daemon, buffered writes are lost.

**Cause.** `fuse_sync_fs` returns at once unless `fc->sync_fs` is set, and in Linux 6.1 only `virtio_fs.c` sets it. No flag of FUSE_INIT does.

**Attempts.** A dirty page that the daemon keeps would make `syncfs` start a write-back, but not wait for its reply: `fuse_writepage_locked` ends the
write-back after copying the page, and `fuse_writepage_add_to_bucket` needs the same field. So the only remedy is to buffer nothing. With `O_SYNC`,
sequential writes of 4 KiB reached 0.9 to 1.3 MB/s instead of 49 to 104 MB/s (three nodes on one busy machine), so I did not make that the default.

**Test.** `tests/known_bugs/suspects/syncfs_does_not_commit.py` shows it.

**Still open.** Use `fsync`, `close` or `O_SYNC`.

**Other kernels.** libfuse's header documents `FUSE_SYNCFS` only for `fuseblk` mounts from Linux 6.18, which need root and a block device. That was not tried.
A patch of August 2026 adds the flag `FUSE_HAS_SYNCFS` for other mounts of root, which libfuse's copy of the kernel's header lacks so far.
On Linux 6.1 and 7.3, `syncfs` on libfuse's `passthrough_ll` example returns 0 while its daemon is stopped.

| Sequential writes, MB/s in two runs at a load of 50 | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| Buffered | 118, 133 | 257, 314 | 204, 232 |
| Each committed | 1.7, 1.7 | 22, 24 | 89, 94 |

A dirty inode would make `sync` wait for the setattr of `fuse_write_inode`. But without the kernel's write-back cache every inode has `S_NOATIME` and `S_NOCMTIME`
(Linux 6.1, `fs/fuse/inode.c:439-441`), so FUSE's only `mark_inode_dirty_sync` (`dir.c:883-885`) never runs. With that cache the kernel ignores remote sizes
(`fuse_get_cache_mask`). A dirty page is not awaited (`file.c:2133`). A buffered write is sent within 500 ms, so `sync` leaves at most that and the commit exposed, or an outage.

## Committing each write

This fix was built and undone, because it breaks two other promises. A FUSE write has at most 1 MiB and a stripe at least 2 MiB, so all data of mounts
then starts as three copies. Seven nodes with 4+2 on one busy machine, one run each:

| Files of 48 MiB in calls of 1 MiB, while `df` showed 2,360 MiB | Buffered | Each committed |
|---|---|---|
| Writing 80% of that | No error | `ENOSPC` after 1,104 MiB; `df` still showed 0 after 75 s |
| Decrease of `df` per byte, 75 s after a snapshot of the new files | 1.0 | 3.0 |

The next table used the mount flag `sync`, which takes the same path. A chunk is one stored copy or fragment.

| Per frame | Commits | Chunks at `close` | Chunks after a minute | MB/s of eight writers |
|---|---|---|---|---|
| 8 MiB, buffered | 4 | 18 | 14 | 75 |
| 8 MiB, each 64 KiB committed | 130 | 381 | 12 | 71 |
| 8 MiB, each 4 KiB committed | 2,057 | 4,454 | 12 | 3 |
| 240 KiB, buffered | 2 | 3 | 3 | 79 |
| 240 KiB, each 4 KiB committed | 61 | 132 | 132 | 7 |

The buffered frames were written in calls of 4 KiB. With enough space and no snapshot, the encoder reached 1.5 times the size of the large frames within a minute.
The metric `shard_bytes` was too noisy to give the metadata per frame. `scripts/check-render-job 20` passed. Two existing mount tests failed:
`DirectoryRenameDoesNotWaitForUnrelatedWrites` expects a buffered write, and `KnownIssueReadsAtTheBackgroundLimitDoNotDelayARename` missed its bug.

`FUSE_HAS_SYNCFS` belongs to protocol 7.47, and Linux 7.3 offers 7.46, so that fix could not be tested. Recent kernels also mark FUSE with
`SB_I_NO_DATA_INTEGRITY`, after which `sync` waits for none of its pages or inodes.
