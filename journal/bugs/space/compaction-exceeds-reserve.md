# A compaction needed more than a small disk's reserve

**Found by** a search for [other ways to exhaust the reserve](shrinking-exhausts-reserve.md).

**Symptom.** Files of 2 KiB with a tail of 2 KiB, whose rows are in table files, took disks of 400 MiB to 0 bytes by the first `ENOSPC`. After a `chown` of each, the cluster hung.

**Cause.** Memtables and blob files were limited to 1/128 of the disk, but a compaction could still write eight table files of 64 MiB before it freed any.

**Fix.** Table files have the same limit. That affects disks under 8 GiB. The same run stored 60,438 files instead of 39,341, and did not hang (one run each).
It still used the whole reserve for a time, and [repeated changes can still hang the cluster](mode-changes-exhaust-reserve.md).

**Test.** `RocksDbStoreTest.ErasedRowsAreFreedIfTheOthersExceedTheAvailableSpace` failed without the fix.

**Cost.** More levels on small disks; not measured.
