# The release of RocksDB, and the soak test

## Problem

A node with 512,000 files listed 628 of a directory's 2,000 entries, and after a split 161 acknowledged files were gone.
Debian 12's RocksDB 7.8.3 drops an iterator's status at the start of the next table file (upstream 11782 and 11786). A cache-only
scan then skips rows and reports success, and a read error does the same in a compaction. That package also has assertions,
one of which aborts on a full disk.

No test could see it. The simulation replaces RocksDB, and the data of each cluster test fitted in memtables or one table file.

## Options

| Option | Result |
|---|---|
| Keep 7.8.3, and run every scan on a worker (0f054f7) | A stopgap. Compactions still lose rows after a read error, and every listing pays a thread switch. |
| conda-forge's 11.8 | Not tried in the build. It is newer, but needs a package manager that Debian 12 lacks. |
| Debian 13's source package, 9.10 | Chosen. apt verifies it with Debian 12's keyring, and we control the flags and can patch it. |

The build makes only the static library, with LZ4 and without performance counters, in 15 unity batches. It took 8.6 to 10.9
minutes of CPU in four builds on a loaded machine. All presets but ThreadSanitizer's share it. It targets baseline amd64,
as Debian's did, because hypervisors can hide the CRC and carry-less instructions. Tables stay in format version 5; 9.10 would write 6.

In 9.10 a cache-only `Get` reports a miss as `Incomplete`, so the second lookup of empty values through an iterator is gone.
Every other call's status is checked and returned, except that of a size estimate, which falls back to 0.

## Later fixes upstream

From RocksDB's `HISTORY.md`, 9.11 to 11.13. Most fixes concern features that we do not use.

| Fix | Relevance |
|---|---|
| 11.10: ordinary flushes starve error recovery (15132) | **Applies.** See below. |
| 10.9: a compaction with range deletions stores `kTypeMaxValid` in the manifest (14122) | A store that 9.10 has compacted may not open in 7.8.3: of five small stores with range deletions two did not, and five without them all did. The fix was reverted (14170), so it is not backported. A node that returns to 0.2.0 may need a rebuild; upgrades are not affected. |
| 11.9: wrong blob path in `SstFileManager` (15021) | The bug is newer than 9.10. |
| 11.12: cache-only `MultiGet` reads the disk | We use `Get`. Remember it before batching lookups. |
| 11.11: `SeekToFirst` after `Seek` omits keys | Each of our iterators seeks once, without `async_io`. |
| 11.13: leaks in the accounting of obsolete files | At worst files are deleted without the rate limit. |

**A wrong guess.** The note on 15132 speaks of soft errors, and a full disk is a hard one, so it was first dismissed. Then two of
the first three soak runs hung: a node never wrote metadata again after its disk had space, while `status` said `healthy`.
Each retried `Flush` queued a request, the flush thread dropped it and slept a second, and recovery waited for an idle thread.
Not calling `Flush` in that state would leave requests that were queued before the error, which suppress the recovery's own.
So `patches/rocksdb-recovery.patch` backports the fix. `RetriedFlushSucceedsAfterAFullDiskHasSpaceAgain` times out after 60 s
without it.

## The soak test

`table_file_size_kib` scales table files, memtables and levels together. With 2 KiB, 6,000 files make about 800 table files per node.

Each worker owns the names with its prefix, in directories that all workers share. It can therefore compare a listing exactly
while the others write, with no history to search. Read errors come from a preloaded `pread`, because a device-mapper target
is not available everywhere and would not affect reads from the page cache.

| Test, on 36108cc with only the size option added | Result |
|---|---|
| The short form, seeds 1 to 5 | All five fail in the first phase, in about 10 s: a listing omits 3 to 34 of a worker's entries. |
| `CacheOnlyReadsMatchAMapAcrossFilesAndLevels` | Fails in 0.2 s. |
| Eight flushed files of default size, and a scan across each boundary | Passes, so it was removed. Random scans over many files find what this directed test missed. |

With the patched 9.10, on a loaded machine, two runs were stopped after about 9 minutes, without a difference from the model or a
finding of `fsck`. Operations include the reads of each phase's comparison.

| Nodes, files, table size | Faults | Operations | Listings | New partitions | `ENOSPC` replies | Read errors |
|---|---|---|---|---|---|---|
| 5, 10,000, 4 KiB | 24, of all kinds | 438,927 | 3,841 | 180 | 5,083 | 844 |
| 3, 6,000, 2 KiB | 29, of the short form's kinds | 402,077 | 5,007 | 119 | 24,956 | 2,407 |

The longest operation took 3.9 s, and 1.0 s while one disk was full or failing.
