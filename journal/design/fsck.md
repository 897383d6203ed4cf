# Checking the tree while it changes

**Problem.** Shards are read page by page at different instants, so a rename during the scan looks
like an orphan or a second link. Files have no pointer to their entries, so a suspect cannot be
rechecked with a point read.

**Options.**

1. A snapshot across shards. Not built: it needs a global cut of the transactions, which nothing
   else in the system needs.
2. Report what several scans all find. Rejected: a file that is renamed continually is miscounted
   by every scan with some probability, so enough simulation seeds give a false report.
3. Give each suspect witness rows that any explaining operation must change; a rename advances its
   inode's change counter. Read the witnesses, then the intents, scan again, then the intents and
   the witnesses. Report a suspect that recurs with unchanged witnesses and no intent on them.

**Choice.** Option 3. An idle, clean cluster needs one scan and a busy one two. A split moves entries
without changing their inodes, so a round that overlaps one is repeated, at most eight times.
`FsckUnderLoadTest` plants one wrong link count under four tasks that create, link, move and remove,
with a split threshold of 6 entries. In 60 seeds of 8 runs each, every run reported that one finding
and no other. The price: damage to an inode that changes during the recheck is missed.

**Memory.** Inodes arrive sorted, so the first index was a sorted array of 12 bytes per inode. A check of
100 million used 1,324 MiB, which would be 12 GiB for the studio. Inode numbers are dense, and nearly every inode has one
link and one entry. So an inode is now 2 bytes in a block of 1,024 numbers, and other counts go to a B-tree. A check of
102 million used 308 MiB. A sum of hashes over links and entries would need no memory, but cannot name the damaged inode,
and never balances under load; it was not built.

## Repair

**Problem.** A cache-only scan of RocksDB 7.8.3 could drop one level of the store. That omits rows, and can also show rows that the
dropped level had replaced or deleted. Reading every caller of `scan_rows` gave this list:

| Scan | What it can leave | Repair |
|---|---|---|
| Both scans of a split omit a row | An entry on the old shard | Reconnect it |
| Only the first omits it, or the partition splits again | An inode without a name | `/lost+found` |
| Only the second omits it | The entry on both shards | Erase the old copy |
| A split reads a stale row | A dangling entry, a second name, a count that is too low, and then `rmdir` of a directory with entries | Remove the entry, raise the link count, count again |
| A new leader misses an intent | A transaction without locks: any of the above, a wrong parent, a loop, stale permissions | The same. Overlapping ranges are only reported. |
| A truncation or deletion misses blocks | Data beyond the size, or without an inode | Erase it. Old data within the size, after a missed hole punch, cannot be detected. |
| A purge misses rows | Locks of an ended session | Purge again |
| A new leader misses sessions, commit records, leases, orphans or NFS state | Nothing that outlasts the next leader | |

**Options.**

1. The command writes rows. Rejected: it would bypass locks, leases and idle counters.
2. Shards move misplaced entries by themselves. Rejected: only a scan of all shards can tell a misplaced entry from the old copy of one
   that has been renamed since, and it would not find lost names.
3. The command sends an inode's entries, and the hash of its row from before the scan, to its home shard, which plans one ordinary
   transaction. Every change of an entry changes that row, so a late, repeated or concurrent request fails. Chosen.

A report could tolerate "eight rounds that each overlapped a split", but a repair that overlooks an entry sets the link count too low. Rounds
now repeat until each directory has had one without a split, and the entries of all rounds are merged.

A file without a name is not put into the directory in which it was created, because it may have been moved to a more private one.

**Assertions.** The participant aborted if an effect found no row. Removing a dangling entry causes that, on every replica and after every restart.
So only invariants of the plan abort now. Those of stored rows are logged, and fail a simulation seed.

**Check on real damage.** Three nodes of 36108cc, eight directories, 65,760 files. Compacting the stopped stores into 411 equal table files
gave no damage in eight splits: in a probe, only scans that began at a file's last row went wrong. With files of two rows in a part of each
directory, the same splits misplaced 16,040 entries. 36108cc's own `fsck` counted 1,020 entries too few, probably through the same bug, which is why a repair waits for
the feature version. 80 of the missing names were then created again. After the upgrade, a repair ran beside renames into those directories on a
mount of 36108cc, and was killed after 3,042 changes. The second made 12,994 in 102 s on an overloaded machine. All 65,840 files read back, 80 of them as
`.recovered-1`. This run lost no name; the other rows of the table are covered by `FsckRepairTest` only.

The check of blocks reads the inode table a second time. Its cost on a large tree was not measured.

## Summaries from the nodes

The command fetched and decoded every inode row twice and every entry once, on one thread: 30 minutes of CPU for 900 million files. Every file that was deleted between its two passes was a suspect, and it failed above 2 million.

| Option | Outcome |
|---|---|
| Each leader matches inodes and entries in one image of its shard, and returns the rest | Not built. The image must outlive many requests and leader changes, and the rest of all shards must be buffered. |
| Leaders exchange entries with each other | Not built: a new distributed protocol |
| Each leader reduces one page at a time | Chosen. It has no state, and the argument above is unchanged. |

An ordinary inode becomes its id increment, type and directory hash. An entry becomes its target, after the leader has checked the name's hash. Blocks are compared entirely on the leader.
If anything in a page needs a name or disagrees, the command reads that key range again as rows, so findings still come from one implementation.
Inodes without an entry are read once more, and those that have lost their last link meanwhile are no suspects.

| A million empty files, three nodes, development builds, alternating | Client CPU, s | Server CPU, s | Elapsed, s |
|---|---|---|---|
| Rows | 2.00; 1.72; 1.98 | 7.7; 5.7; 6.0 | 2.6; 2.2; 2.5 |
| Summaries | 0.51; 0.42; 0.48 | 12.0; 6.0; 6.6 | 1.8; 1.6; 1.7 |

Three lanes limit the elapsed time here. On 48 nodes the client is the limit, which extrapolates to 7 minutes, but an index of 4 GiB will miss the processor's caches more often.
The check of file data still passes every block row and chunk through the command, and is the next limit.

## 900 million files

[On 48 nodes](../performance/full-size.md) the command read 1.17 million rows/s. The guess above, that its CPU is the limit, was wrong: it scanned 16 shards at a time,
with one page of 1,024 rows outstanding each, and 16 x 1,024 / 1.17 million is 14 ms per page. A page needed a round trip to the leader and one to its followers. At most 16 of 192 lanes worked.

The check reads each inode three times (tree, blocks, usage), each entry once, and every row on each of five replicas. With 100 files per directory:

| Resource | Work for 900 million files | Least time |
|---|---|---|
| Round trips, before | 2.6 million pages of 14 ms, 16 at a time | 39 minutes |
| Round trips, now | 110,000 requests of about 24 pages, 96 at a time | 16 s |
| The nodes' 384 cores | 12 us per file, scaled from 9 with three replicas | 28 s |
| The command's link of 130 MB/s | About 6 bytes per file and 300 per directory, from the formats; before, 16 per file | 62 s |
| The command's thread | 0.17 us per file; before, 0.47 | 150 s |

| Change | What it removes |
|---|---|
| Two shards per node at a time; one for digests, which occupy five nodes; file data as before | Five sixths of the waiting |
| A request reads up to 32 pages, 2 MiB or 100 ms, and confirms the leadership once | Round trips. The pages stay separate, so one new entry makes the command read only its own page again. |
| Targets are sorted and sent as differences; usual values are the defaults of their fields | Bytes |
| One lookup per entry instead of three, from the previous block; a multiplicative hash instead of SipHash; a B-tree for usage | The command's CPU time |

| 10.1 million inodes, three nodes, release builds, alternating, load average 45 to 80 | Before | After |
|---|---|---|
| The command's CPU time, s | 4.9; 4.7; 4.7; 5.1 | 1.8; 1.7; 1.6; 1.6 |
| The nodes' CPU time for blocks, usage and digests, s | 78; 77; 77 | 76; 66; 69 |

The changes were not timed separately, and three nodes on the loopback cannot show the first two. The nodes' time for the tree varied from 23 to 150 s, because they were busy for many seconds after each restart.
That was not traced: it may be a compaction that each stop cancelled, or the log's digest markers, which a restart applies again.

The check of file data is unchanged. It took 0.2 to 0.4 s for 5,000 chunks of 80 KiB. Every block row still passes through the command, which would limit `--trust-scrub` with a billion chunks.

Beside `peak --rate 20000 --delete-after 15`, one check of 11.5 million inodes had 10,256 suspects, scanned the tree twice, and was clean after 62 s. One second of that run had a p99 of 2.6 s,
in the half minute that includes the digests. On three nodes, 16 digests at a time occupy all 16 reader threads of each node; that cause was not confirmed.

Not built: a sum of hashes per shard, which would take the command's work to nothing, but only on an idle cluster.
