# `syncfs` does not commit

**Found by** the independent test of suspected bugs, find 29.

**Symptom.** After `syncfs` and the death of the daemon, buffered writes are lost.

**Cause.** `fuse_sync_fs` returns at once unless `fc->sync_fs` is set, and in Linux 6.1 only `virtio_fs.c` sets it. No flag of FUSE_INIT does.

**Attempts.** A dirty page that the daemon keeps would make `syncfs` start a write-back, but not wait for its reply: `fuse_writepage_locked` ends the
write-back after copying the page, and `fuse_writepage_add_to_bucket` needs the same field. So the only remedy is to buffer nothing. With `O_SYNC`,
sequential writes of 4 KiB reached 0.9 to 1.3 MB/s instead of 49 to 104 MB/s (three nodes on one busy machine), so I did not make that the default.

**Test.** `tests/known_bugs/suspects/syncfs_does_not_commit.py` shows it.

**Still open.** Use `fsync`, `close` or `O_SYNC`.
