# Cold listings and snapshot diffs

Development builds, three local nodes with one metadata lane each, on a shared Intel machine. The tree has 1,000 directories of 1,000 files, filled in turns,
so the inodes of one directory are spread over many table blocks. The page cache was warm; real disk reads were not measured.

## One restart per page

Each inode row that missed the block cache restarted the listing's step, with its bucket scan and all earlier inodes. That is quadratic.

| Option | Outcome |
|---|---|
| Catch the miss of each inode, and load all at the end | Not built: a cache-only read and an exception per row |
| List the keys before every page | Not built: warm pages would pay for it |
| List the keys after the first miss (`View::read_with_prefetch`) | Chosen. Up to four threads each run one `MultiGet` on a sorted part. |

| First page after a restart, three alternating runs of three directories | Cold, ms | Warm, ms |
|---|---|---|
| Before | 270 to 282, and once 8.6 | 2.5 to 2.8 |
| After | 7.4 to 17.0, median 9.4 | 1.8 to 2.7 |

The median is four times a warm page, and the worst run seven times. The rest was not profiled.
RocksDB's file wrapper passes `MultiRead` to its target, which would have hidden these reads from the disk monitor.

## Tombstones

Skipping a partition whose `entry_count` is 0 was built and removed before its gain was measured. A damaged count would hide entries from listings and backups.
It also shortened the listing in `DiffWaitsForTheListingOfADirectoryThatWasFilledLater` from over 3 s to 0.36 s, and so did a variant with one entry in the snapshot, which is unexplained.
Listings over tombstones remain slow.

## `snapshot diff`

One task listed one directory at a time through node 0, and kept all paths. Now four workers per node, at most 64, share a stack of directories, and each page is printed when it arrives.

| 1,001,002 new paths, the same servers, alternating | Seconds |
|---|---|
| Before | 21.0 (cold); 9.6; 11.2 |
| After | 3.8; 4.3; 4.2 |

The sorted outputs were equal. The servers spend 8.5 us per path and the client 0.9, so three lanes limit this run to 350,000/s, and one client any cluster to about a million.

Streaming excludes the former restart for a hard link in an unchanged directory. Each entry instead belongs to the first of three passes that would report it: the changed directories,
those that the [link rows](../design/link-directories.md) name, and all. Removed paths are still buffered, because scripts pass them to `rm -rf`.

Not built: a path argument, which needs a rule for links outside it; renames, which are the removed and added entries with one inode; and batches for the one `getattr` per changed inode.
