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
