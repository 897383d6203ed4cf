# Independent test of the early release of leases

The design is in [its own entry](../design/early-lease-release.md). No stale answer was found. Three waits were too long.

## Real processes

All runs used the `dev` preset and three nodes, at a load average of 30 to 100 on 32 cores.

A daemon in a PID namespace lets the kernel cache nothing, and the earlier runs used one. These runs did not: a warm `stat` took 1.7 us with `--kernel-cache-mode full`, and 73 to 85 us with `off`.

| Load | Faults | Result |
|---|---|---|
| 30 moves of leased directories per second. Five mounts read the old and the new names, four of them with the kernel cache. | 24: restart, kill, pause or partition of a node, alone or beside a paused or isolated mount | 0 stale of 919,981 answers |
| The same. After each move, new threads also read the old name, so that a reader that waits for a paused daemon hides nothing. | 27 of 0.4 to 4 s, with mounts that resume before the node | 0 stale of 1,549,174 answers and 12,455 such reads |
| A directory leaves an export, while six mounts of the export create entries below it. | 30 kills, pauses and partitions. Six also cut the connections to a second node, which mostly left no majority | 0 of 9,581 later creations succeeded |
| `scripts/check-upgrade` from 0.4.0 | Three and five machines | Passed |

The second load was repeated after all changes below, with 18 faults and 0 stale of 870,912 answers. These loads were not run against a planted bug, so their sensitivity is unknown.

## Changes

- **A move out of an export took up to 2.2 s.** If the failed node also led the shard, the new leader waited for the holders, and then for another 1.1 s for the gateway's subtree key.
  It now asks the registry for the end of the last confirmation. The longest of 12 moves before was 2,232 ms, and three exceeded 1.6 s. The longest of 12 afterwards was 1,500 ms.
  It has no regression test: one that isolated the gateway of `ExportCacheTest` also passed without the change, and was removed.
- **A probe followed a failed call.** If another call had just timed out, the probe waited for the doubled silence timeout, 489 ms. A move then took 799 and 825 ms in `MoveDoesNotWaitForTheExpiry`.
  The session now renews at once if its gateway is suspected and the channel has failed.
- **The backlog after a restart of all nodes grew.** The p90 of the eighth second was 157 ms, against the test's limit of 50. Without releases of expired leases it was 112.
  It passes since shards do not poll the fence of a broker that has restarted. That test depends on the schedule: it also passed without probes, but gave 65 ms without probes and releases.
- **The release compared channels.** Its argument needs that the holder id is never renewed under that registration again, so it now compares the ids. No case in which the two differ was produced.

## Read without a find

- A drained broker keeps its row, and a subtree key its mark, until the last confirmation has expired. A further leader therefore fences the broker again.
- A holder that returns to a gateway has a new id. A repeated or late confirmation can only add an expiry.
- Apart from the export cache, a gateway uses a value only for a holder, or with a confirmation that follows the read.

## The lookup without groups

`fuse/permissions/cached_lookup.cpp` relies on the kernel's check of the right to search. It was only read.

- `default_permissions` is always set, and mounts with an id mapping are not allowed.
- Under overlayfs, the request has the mounter's user id, and `capget` shows the caller's capabilities. A root mounter never takes this path.
  A mounter in a user namespace can override the check only for a directory whose owner and group are both mapped, as [the profile's entry](../performance/mount-cpu.md) says.
- overlayfs revalidates a lower entry with the caller's credentials, and without a check of the lower directory. The answer then only confirms an entry that the mounter was allowed to look up.

## Second review

It covered the four changes above, and found no defect. Each only omits a release, which leaves the full wait, or takes its time from the registry.

| Load, on three nodes with `--kernel-cache-mode full` | Faults | Result |
|---|---|---|
| The second load above | 24 | 0 stale of 2,427,797 answers and 14,617 reads of new threads |
| The same on a cluster of 0.4.0 with one of its mounts. Each restart upgrades a node. | 24 | 0 stale of 2,343,755 and 11,848 |
| `scripts/check-upgrade` from 0.4.0, three machines | | Passed |
| The first of these, with a build in which one release ends the leases of all holders | 12 kills beside a paused or isolated mount | 30 stale reads of new threads, so the load detects that bug. The readers alone saw none. |

## Two failures in the handling of full disks

Neither came from the early release, which only shifted their schedules.

- Seed 9 of `--fault fill_disks --workload frame` reported `ENOSPC` for a call that adds nothing, beside snapshots. A small disk refused such calls before it had been below its margin for 30 s. It passes since 690b2837.
- `FullVoterKeepsItsReserveWhileTheClusterHasSpace` found [a full disk without a hysteresis](../bugs/space/full-cluster-reports-space-that-deletions-use.md).
