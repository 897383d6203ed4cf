# Full disks

## Problem

Each leader refused new data by its own disk alone. Measured at 36108cc:

| Run | Result |
|---|---|
| Five disks of 1 GiB, one filled to 100 MiB | `ENOSPC` in 25 of 100 directories, while `df` showed 57% free |
| Disks of 768, 2,048 and 2,048 MiB, filled with files of 50 KB | The other leaders filled the small disk to the last byte. It was still full 120 s after every file was removed, and `status` showed 917 MiB available. |

The first run now has no error. In the second, writes stop with 686 MiB used on the small disk, and 100 MiB could be written
at the first probe, 20 s after 60% of the files were removed.

## Admission

- **Count the voters that have space.** Not built. It needs each follower's space at the leader, and a majority still
  overfills the minority.
- **One number for the cluster.** Chosen. The controller finds the largest size whose copies fit under the failure domain
  rules. `df`, `fallocate` and admission all use it, so they agree. Metadata now stops where file data does, which leaves
  4 GiB for compactions. The number expires after 15 s; leaders then decide by their own disks. It is up to 1.25 s old, and seed
  2202 got `ENOSPC` after the disks had been freed. Waiting 1.5 s, and only at a leader whose own disk had space, was not
  enough: that measurement was outdated too, or the controller or a full node failed before the next report. Every leader now
  waits for a number that arrives 1.5 s after the request, and returns a transient error while it is overdue. The controller
  withholds a 0 while a full node's report is overdue. Each `ENOSPC` therefore takes 1.5 to 2.5 s.

With five voters on five nodes, a full follower has no replacement and keeps receiving entries. Pausing it only postpones the
backlog. The controller removes it from its shards instead, but only below 256 MiB, because a voter that is merely low still
tolerates a failure. With disks of 512, 768, 768, 1,024 and 1,024 MiB, small files used 85 to 96% of each, and 37 of 40 shards
had five voters again 40 s after 60% were removed.

## Inline data

RocksDB's blob garbage collection copies the live values of the oldest quarter of the blob files in every compaction, whatever
the free space, and never looks at newer files. Two replacements were considered:

- Rewrite the keys of the blob files with the most garbage. That copies least, but needs the internal file format and a lock
  against every writer.
- `CompactRange` with a forced age cutoff that fits a quarter of the free space. Chosen, because it cannot lose a write.
  Each step rewrites all table files, and garbage in the newest files is reached last. Its effect on throughput, and its
  duration on a store of many gigabytes, have not been measured.

Chunk compaction needed half of the 4 GiB reserve, which metadata could use up. It now needs a sixteenth.

## What failed

A node of 384 MiB that was down during the deletions did not recover in the first version:

- Memtables of 48 MiB and blob files of 32 MiB did not fit its reserve. They now scale with a disk below 6 GiB.
- Chunk repair took the space that the log had released.
- `Resume` was repeated every 100 ms, and each failure left another memtable: 1,086 of them. It now waits for more space.

A snapshot frees the old rows only at its end, so a node that is low on space receives one at a time. That was not
enough when one shard held all files. The controller now removes such a replica, even one of three, and adds it again.
