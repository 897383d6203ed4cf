# Independent test of space admission

[The design](../design/space-admission.md) ran on real nodes with tmpfs disks, beside release 0.4.0. Eight writers published 32 KiB files (at most 320 per second in all), and four
changed modes (160 per second). Each row is one run on a loaded machine. "Filled" means that another program takes every free byte of a 1,000 MiB disk.

| Case | 0.4.0 | Before the fixes |
|---|---|---|
| Start, and a rolling upgrade of three nodes | | No call over 0.1 s |
| Three of seven nodes down for 30 s, with the controller's majority | | Shards with a majority keep serving |
| One of five filled, then another killed | No call over 0.1 s | 86 files per second for 5 s, then as 0.4.0 |
| A 500 GB XFS disk of five with 1.5 GiB left | Full rate | Full rate |
| One of four down, and 20 MiB left on another | Full rate | 120 files per second for 10 s |
| Five nodes in three racks: one down, and the other of its rack filled | Full rate | **No file until the node returned** |
| One of three filled | 160 mode changes per second | 104, and **2 after 30 s** |
| Three full disks of 300 MiB, a snapshot, `chmod` of all files, a kill every 10 s | | **A disk had under 1 MiB** beside its reserve. No call took over 6.6 s, and deleting 53,682 files ended the errors. |

## Fixes

Each has a case in `FullDiskTest` that failed before it.

- A full node's limit applied to the cluster if only an absent node could take its replicas, although `ENOSPC` counted that node's space. Both now count it.
  The repeated run had no call over 0.9 s. The cost: as in 0.4.0, the full voter can use up its reserve during that absence.
  Dropping the voter instead was not built, because its rack would have no working copy.
- After 30 s below the margin, every change, even a removal, asked the controller to confirm the shortage. That takes 2 s beside a stalled disk.
  Without a snapshot, only changes that can be refused ask now.
- The limit of 64 KiB per second during an upgrade ended after a shard had been active for 4 s.

## Open: shard transfers

The write limit does not cover them. In the simulation, a disk with 4.7 MiB left got 4.5 MiB of rows within 0.4 s. They may also explain the last row above.
A recipient that flushes and awaits a measurement after each sixteenth of its available space was built, and not kept: `ShardTransferThatDoesNotFitLeavesTheReserve` failed
with it too, and 1 of 25 seeds still exhausted a disk. The reason was [found later](../bugs/space/full-voter-exhausts-its-disk.md).

## Simulation

`check_small_disks` fills disks with 24 or 48 MiB left while the workloads run, NFS and splits included. At first 7 of 9 seeds failed within 100 ms, because no node had measured
the shrunken disks yet; that was the check's fault. With a delay, 1 of 7 failed, as described above. Both seeds that exhausted a disk had snapshots.

Seeds with snapshots do not run the check. Seed 132 had a rename that waited 99 s beside rewrites of 60 KiB, and then got `ENOSPC`, as did one of seed 198. The documents allow that error for a snapshot's files, but the checker does not, and it was left strict.

## Changed tests

The removed tests covered removed mechanisms, and their replacements assert the freed bytes. Two gaps remain. Trimming the inline rows that 0.4.0 truncated has no unit test now.
The case of five copies in two racks was closed by changing its expectation to `ENOSPC`, not by a fix. `has_space_for_all_copies` excuses only that rule: a rack with
fewer than `replica_count / 2` nodes that have space.

## Not tested on real nodes

Floods of NFS opens, splits and the encoder in a full cluster; space that never returns; the timeout of garbage; removals beside unpaced steps.
