# One node per machine

## Problem

With a process per disk, 48 machines were 576 nodes, each with a Raft log and RocksDB on a hard disk, and each with its own caches.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a request names a disk | A trailing `DiskIndex`, which 0.2.0 never sees because it is 0 | An endpoint per disk: twelve times the connections |
| Where the indexes are | The node's RocksDB, behind a prefix with the disk's id. `ChunkIndex` is unchanged, so digests compare across disks | A prefix with the `DiskIndex`: unknown until the controller answers, and reusable after a forced recovery. A RocksDB per disk: memtables and threads for each |
| A blank directory | Never used until `reelfs disk format` | Formatting at startup: an unmounted mount point looks the same |
| A failed `fdatasync` | The store closes and recovers, three times at most | Ending the process, which costs its leaderships |
| Threads | Pools per disk whose threads end after 200 ms without work | A shared pool: one hung disk would take all of its threads |
| Path or descriptor | `openat` on a locked descriptor | Paths: a late `unlink` of a closed store could hit the disk that is mounted there next |

One idle node, unoptimized build, one run each:

| Data disks | Resident memory | Threads, ten samples |
|---|---|---|
| 0 | 43 MB | 60 |
| 100, all polled at the same instant | 72 MB | 60 to 160 |
| 100, polled at random offsets | 70 MB | 85 to 104 |

## An index and a disk of different ages

The index and the segments used to share a disk, and so a fate. Now either can be the older one.

- Segment ids jump by a random 32-bit gap at each start. An id thus names one content in every copy, and recovery stays incremental.
  A generation number in the label would have forced a full rebuild at each mismatch, and misses a copy that was made during a run.
- An older disk has short segments. Checking only the newest 64 was wrong once fragments and copies had separate open segments, one of
  which can be arbitrarily old. Every segment's size is now compared at startup.
- Rebuilding from the batch headers takes a seek per batch: by estimate 13 hours or more for 20 TB, about as long as the cluster needs to
  rebuild the machine. A full segment now gets an unsynced file with its headers, about three seeks for 256 MiB, or 40 minutes. Neither time was
  measured on a hard disk. A footer inside the segment was rejected, because the end of an unsealed segment is file data and could imitate one.

## Migration

The first design added a new node on flash to each machine and merged all old nodes into it. Every address in the clients' config files, the
NFS port and the floating addresses would have changed. The machine's first node now keeps its identity: it restarts on an empty data
directory, as after a disk loss, and finds its former one among its data disks. The other nodes give up their shard replicas through
Raft. One map change then removes such a node and renames it in its chunk groups. Its index is copied, not rebuilt.

- The first scenario passed its reads although no directory had been adopted: the index was rebuilt from the segments, and the old
  node could have restarted on them. The test now also lists the directories.
- Rebalancing started 43 handovers while nine nodes became three, because a merged disk has all of its bytes in the bulk class and an old
  node most of its own in the flash class. Rebalancing now pauses until no machine has several nodes, and no segment changes.
- The number of shards stays, and the planner adds groups as the old ones change their class: 72 became 255 in one run.

## A slow disk with the last copy

A member used to call itself complete if a faulty peer had not listed its chunks within a second. After a disk loss elsewhere,
`safe-to-stop` then accepted the slow disk that had the last copy. Without any limit, a hung disk could never be stopped. The limit now
applies only to a member that has compared the group with every holder since its store was opened: it has lost nothing, so it and
the other working member have each acknowledged chunk between them.
