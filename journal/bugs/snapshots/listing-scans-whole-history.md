# One listing in a snapshot scanned the directory's whole history in one step

**Found by** an independent tester (a model). An empty directory with 382,000 former names took 61 s to list in a snapshot, and caused 26 elections.

**Cause.** `History::scan_virtual_rows` read pages until it had enough rows, and a name that was removed before the snapshot gave none. Each uncached page restarted the step from the first.

**Fix.** Such a name yields an empty bucket, so the page ends, and the gateway asks for the next. For blocks and links, the pages of one scan grow to 1,024 rows while they are empty. Those scans still have no bound.

**Test.** `SnapshotTest.PageOfAnEmptiedDirectoryScansLittleOfItsHistory` scans 63 rows without the empty buckets, and its limit is 5.
In the tester's script, the listing then took 5.2 s on a busy machine, an unrelated create 0.13 s, and there was no election.
