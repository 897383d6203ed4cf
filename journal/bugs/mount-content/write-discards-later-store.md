# A write discarded a later store to a mapping

**Found by** the second independent test of clients, find 1.

**Symptom.** A consumer saw a record in its mapping, marked it and called `msync`. The mark was lost in 74 of 100 files, on one mount and without a fault.

**Cause.** Since 28d7922 a write-back omitted the bytes of a running write, also from pages that already had its data.

**Fix.** It omits them only from pages that can lack the data. A read that overlaps a write is repeated after it, and its pages then count as current. A read of a
file with an `O_RDWR` descriptor first waits until the inode lock is free or its holder's request has arrived, so no write can have copied its data to an older page.
If that holder is blocked, the write-back omits only the bytes that equal the old content.

**Test.** `MountConcurrentStoreTest.StoreAfterAVisibleWriteSurvivesItsCommit` failed before the fix. The script passes on Linux 7.3 and 6.1, and that of 28d7922 on 7.3.

**Cost.** One notification for each page cache read of such a file: 1,000 to 1,700 fills of one page per second became 700 to 1,200, at a load of 50.

## A store that restores the old value

**Cause.** A writer that waits for the page of a read looks like one that has copied to its predecessor. A store that restores the old value before that write
returns was then lost. That took 8% of such stores while a third process dropped the pages continuously, and 1 of 3,700 without it.

**Fix.** A write holds references to its pages, so only an invalidation can replace them. The write-back omits nothing unless one has run since the previous holder of the inode lock.
Local opens and lock calls [no longer cause one](pinned-pages-dropped.md).

**Test.** `MountSplitWriteTest.StoreRestoresAByteOfARunningWrite` fails at dadb3ca on Linux 6.1 and 7.3.

**After an invalidation** the two orders send the same requests. The mount now reads the present pages with `FUSE_NOTIFY_RETRIEVE` when the write arrives, and omits nothing if they have its data
(`StoreRestoresAByteOfAWriteThatOverlapsAnInvalidation`). That shortens the interval from the whole write, including a failover, to one exchange with the kernel.

**Still open.** A store between the kernel's two copies still looks like a page without the write. Without the omission, a store to any other byte of such a page would revert a synced write, and an error would fail that correct program.

[A later control](../../design/stores-to-mappings.md) compares the two histories on another file system.
