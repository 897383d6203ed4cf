# One admission point for space

## Problem

Twelve call sites checked the space, and all other steps wrote unchecked. [Mode changes](../bugs/space/mode-changes-exhaust-reserve.md) and
[copies for a snapshot](../bugs/space/snapshot-copies-exhaust-reserve.md) took full clusters to 0 bytes, where no compaction can run. Three special cases had each closed one path:
hidden inline data, partly reclaimed orphans, and an exemption for rewrites of 256 bytes. They refused or postponed changes that only need space until the next compaction.

## Design

A change needs temporary space, lasting space, or both. The first needs a rate, and only the second an error.

- `Leadership::finish_step` adds each entry's size to a counter. Beyond that, a cluster with 4 GiB available on every metadata disk pays a few comparisons per change: 59 of 325,000 `perf` samples in `bench hot-publish`, with the development build.
- A node's rate is its space above a margin, divided by 8 s. Writes thus slow down to the speed of compaction. The controller sends the minimum to every node.
- Requests that change files, and background tasks, wait for the rate before they take locks. `SpaceAdmission::admit_change` has the inode and the kind of change.
- Reclaiming a snapshot's file moves its rows to the history, so it needs only temporary space. It is paced, and no longer postponed.
- `ENOSPC` needs evidence. If the capacity is 0, the controller adds the space of absent disks, and the garbage that has shrunk within a minute (`ReturningSpace`).

## Options

| Option | Result |
|---|---|
| Every step waits for credit | Not built. A step is known to write only after its body has had side effects, so reads and keep-alives would wait too. |
| Credit per replica in Raft heartbeats | Not built. A leader cannot tell whether a full follower is about to be replaced, and would either stall for it or overfill it. The cost: without a controller for 15 s, only the leader's own disk counts. |
| Store each disk's space in the controller's shard | Not needed. The limit protects full voters, so a new controller may assume that an unknown disk has space. |
| Two margins, below which growth waits for 30 s before its error | Built first. 2 of 60 seeds with filled disks had a rename that waited over 10 s. Growth now continues for those 30 s at the lowest rate: 0 of 100 seeds. |
| Equal rates for all shards | Built first. `FullDiskTest.RemovingSmallFilesFreesAFullCluster`, which fills one directory, did not end in 280 s. A shard that has been active for 4 s now also gets the shares of idle ones. |
| No limit for a full voter while the cluster has space | Built first. Beside four real disks of 800 MiB, one of 300 MiB reached 0 bytes before its voters were dropped, and stayed there after all files were removed. With a fixed rate it kept 7 MiB, and recovered. |

## RocksDB

A rate alone was not enough. Three real nodes on tmpfs disks of 300 MiB were filled with about 50,000 files that have tails, and the free space was sampled every 5 ms.

| Build | Least free MiB in `chmod` of all files | With a snapshot |
|---|---|---|
| Rate, table files of 1/256 of the disk, log segments of at most 1/128 | 0 and 2 | 1 |
| Also, with scarce space: one compaction at a time, and no delayed deletion of its inputs, which had held up to 17 MiB | 4 | 0 |
| Also, with scarce space: compactions of a quarter of the size | Not run | 5 |

None of these runs hung. Replaced rows now also start a compaction on a nearly full disk; before, only tombstones did.
The simulated store needed a whole second copy to compact, so it now models a compaction that needs 1/32 of the disk.

## Moves off full disks

`FullRackTest.ClientWritesThroughoutARebuildThatDoesNotFitItsRack` got `ENOSPC` with 4 of 31 schedules.

| Change | Failed schedules |
|---|---|
| The destination stays writable, and a full disk's own garbage counts | 1 of 31 |
| Also, small disks start their moves earlier (not kept: they gave away 45 of 100 MiB at once) | 6 of 61 |
| Instead, a full disk may expect half of the space that returns on another disk of its rack | 0 of 51 |

## Cost and limits

- Changes in a full cluster are slow on small disks: on those of 300 MiB, 300 to 500 `chmod` per second, and about 110 removals per second under a snapshot. The longest call took 6.3 s. Disks of real size were not measured.
- A file that is removed just before a snapshot is kept by it in a full cluster too, as in any other. Postponed reclamation had avoided that.
- While other nodes can take its replicas, a full voter limits the cluster only to 1/128 of its disk per second.
- During an upgrade no node reports a limit. A full cluster then allows each shard 64 KiB per second.

Later changes are in the [review](../reviews/space-admission.md).

## Tests

`SmallMetadataDiskTest` and its random workloads check that no simulated disk reaches 0 bytes, that no call hangs, and that deletions end the errors. All eight cases failed before their fixes.
