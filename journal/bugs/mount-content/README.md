# Bugs of file content on mounts

**Invariants.** A failed write is reported before its file can be published. The kernel applies a reply whenever its caller next runs, so no size or page may depend on that time.

**Rejected.** [Committing every write](141-syncfs.md) prevents stripes. [Merging a page without a lock](048-whole-page-write-back.md) loses stores.

- [A failed buffered write was never reported](001-unreported-failed-write.md)
- [Concurrent `O_DIRECT` writes that failed returned success](013-failed-direct-write-succeeds.md)
- [`fsync` succeeded after the failed write of another descriptor or mapping](014-fsync-hides-failed-write.md)
- [`cp`, `tar -S` and `mv` copied zeros of a file that was filled through a mapping](022-copy-skips-mapped-stores.md)
- [Another client's appended bytes became zeros](023-appended-bytes-become-zeros.md)
- [`utime`, `chmod` and `link` lowered the kernel's size](024-setattr-lowers-size.md)
- [A synced store was discarded after a remote truncation and regrowth](025-store-dropped-after-regrowth.md)
- [One asynchronous append was stored out of order](026-asynchronous-append.md)
- [`O_DIRECT` from `fcntl` was ignored](027-direct-flag-from-fcntl.md)
- [The write-back of a mapped page reverted another client's bytes](048-whole-page-write-back.md)
- [A direct read into a mapping deadlocked the mount](068-direct-read-deadlock.md)
- [An upload on a slow link never finished](075-slow-link-upload.md)
- [Readers of a sequentially written file got zeros](102-sequential-writer-shows-zeros.md)
- [A process read old data after its own write](103-own-write-not-read.md)
- [Reads returned zeros after a truncation](104-zeros-after-truncation.md)
- [With `O_APPEND` from `fcntl`, records were torn and read at wrong offsets](118-append-flag-from-fcntl.md)
- [`syncfs` does not commit](141-syncfs.md)
- [`RWF_NOAPPEND` appended](143-noappend-flag.md)
- [An append deadlocked with the `execve` of a reader](execve-deadlocks-append.md)
- [`link` returned a size that the file never had](link-returns-uncommitted-size.md)
- [A store to a mapping reverted a concurrent write to the same page](mapped-store-reverts-write.md)
- [A writer read old content after its buffered write had failed](old-content-after-failed-write.md)
- [Unmapped stores reappeared after `O_TRUNC`](old-stores-survive-truncation.md)
- [Small overwrites filled a cluster that had a node down](overwrites-fill-degraded-cluster.md)
- [`stat` or a rename lost a direct read into a mapping](pinned-pages-dropped.md)
- [Two mounts disagreed after a store during a hole punch](punched-page-diverges.md)
- [A read after a discarded store blocked the whole mount](read-after-lost-store-hangs-mount.md)
- [The release of a shared lock waits for unrelated writes](reader-waits-for-unrelated-writes.md)
- [The remount of a writable export dropped `sync`](remount-sync-flag.md)
- [A write-back replaced a later modification time](write-back-overtakes-utime.md)
- [A write discarded a later store to a mapping](write-discards-later-store.md)
- [A failed direct write truncated the file, and with it another client's synced data](failed-direct-write-truncates.md)
- [A failed write left zeros below later writes](failed-write-leaves-hole.md)
- [A write with a restored modification time was invisible to other mounts](restored-time-hides-write.md)
- [An append of at most 1 MiB was torn by another mount's appends](torn-append.md)
- [One refused commit made a scattered writer collapse for minutes](refused-commit-stalls-scattered-writer.md)
- [An extension by `ftruncate` exposed the padding of a dirty page (open)](dirty-page-exposes-padding.md)
- [Every write to a file that keeps its setgid bit was a commit](setgid-file-commits-each-write.md)
- [A truncation beside a `stat` wrote zeros over another mount's append](truncation-beside-stat-writes-padding.md)
- [A write-back zeroed an extending write to a dirty mapped page (open for some callers)](write-back-zeroes-extending-write.md)
- [`write` gives `EFAULT` for a buffer in device memory (open)](write-from-device-memory.md)
- [A refused write left no mark on a file that another client had rewritten (open for an ended session)](loss-mark-of-rewritten-file.md)
- [An append ended a loss mark](append-ends-loss-mark.md)
- [A loss mark outlasts the rewrite of every lost byte (open)](loss-mark-outlasts-rewrite.md)
