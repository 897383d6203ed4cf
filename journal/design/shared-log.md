# The shared Raft log

## Problem

All groups of a node must share one `fdatasync` per batch, on preallocated space (0.2 ms against 0.5 ms after an append).
Recovery must tell a torn tail, which it may drop, from damage to acknowledged data, which it must not. A reused segment
is full of old, valid records, and a power loss can keep any subset of the unsynced sectors.

## Choices

**One record per batch, and one batch in flight.** Only the last record can be torn, so any intact record with a later
sequence proves damage. Recovery finds such records by searching for a random 8-byte tag that never leaves the node, so
file content cannot imitate one. With a checksum per entry, a torn batch would have intact entries after damaged ones, and
would look like corruption. Damage to the last record still looks like a torn write; the rollback marker then clears the
`verified` flags, which is the treatment of a restored disk.

**Freeing a segment zeroes only its 28-byte header, with a sync.** Two simpler variants fail on paper. Without the
zeroing, a torn first write into a reused file can keep the old first record and destroy later ones, which looks like
damage in the oldest segment. Zeroing a whole page can tear in the same way; one sector cannot.

**The marker holds a chained checksum, not only a sequence.** With a sequence: restore copy A (sequence 10), run to 15,
then restore copy B (sequence 20, another history). 15 <= 20 accepts it. `LongerLogOfAnotherHistoryIsNotVerified` is this
trace.

**A checkpoint of all groups starts each segment**, so an idle group never pins one. A group without a quorum cannot
compact, so its entries are copied forward.

**Opening rewrites the last record** before it syncs, because after a failed `fdatasync` Linux marks the pages clean.

## Measurements

32-core development VM, shared with compilers; one voter, entries of about 200 bytes.

| | |
|---|---|
| Commit with one client, p50 | 0.52 ms |
| Writer CPU with 500 clients | 2.0 to 2.9 us per entry |
| Opening a log of 2 million entries, from the page cache | 0.87 s |

The crash model test (torn sectors, crash points, random paths) passed 5,000 seeds of 40 crashes each.

## What failed: the first reserve was too small

The test: fill a tmpfs with 16 KiB rows until the node is low on space, take the rest with another file, erase every row.
With a 64 MiB reserve and 64 MiB memtables the erasures committed, but RocksDB stayed read-only for ever: it resumes only
when a whole memtable fits (`free space [47882240 bytes] is less than required disk buffer [67108864 bytes]`), and the log
could not release its segments until RocksDB had flushed. The simulated store did not show this.

Now memtables total at most 192 MiB and the reserve is 256 MiB. Files dense with tombstones are compacted at once, and
replicas flush every 30 s. On a 2 GiB tmpfs, 63,174 rows were erased in 9.6 s, and 12 s later the database had shrunk from
about 1 GiB to 1 MiB. A process that keeps taking the released space can still stall the node; it loses nothing.

## Entries for an absent follower

512 MiB cover about 170 s of the studio's peak, which is less than many reboots. The node then copied all of its shards.

| Option | Outcome |
|---|---|
| Always keep a large log | Not built. Every restart reads the whole log, and its index takes 12 bytes per entry. |
| A leader refuses to compact its own group | Not built. The writer would take the group for stalled, and copy its entries forward again and again. |
| A leader reports lagging followers, and the budget of the whole log grows | Chosen. The other groups' entries are in the same segments anyway. |

The budget shrinks by one segment per 250 ms afterwards, because a sudden decrease would make every group look stalled.
Followers do not know who is absent. If a leadership moves during the outage, to a node that led no group of the absent node, that one shard is copied.
