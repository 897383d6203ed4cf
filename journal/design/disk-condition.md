# One condition per disk

## Problem

36108cc knew one disk fault: a Raft lane called its disk stalled when a log write was 500 ms old. Chunk writers had their own 200 ms
timeout. Nothing looked at reads or errors, and nothing compared disks.

Faults were injected with `LD_PRELOAD` into local clusters on tmpfs. Each figure is one run on a busy 32-core machine. The new build
had little optimization, so only the large differences mean anything.

| Fault | 36108cc | With the monitor |
|---|---|---|
| Syncs of 300 ms on all 3 nodes | Longest listing 17.1 s, publish 24.3 s | Under 0.05 s, and 1.8 s, which is the median |
| Syncs of 150 ms on 1 of 5 nodes | Appends average 65 to 84 ms; `healthy` | 102 ms in the first 5 s, then 10 to 13 ms (12 without the fault) |
| Store reads of 3 s on 1 of 3 nodes | 19 files in 49 s; `healthy` | 2,799 files in 30 s; the longest read took 3.0 s |
| Chunk reads give `EIO` on 1 of 3 nodes | 740 repairs of 20 chunks in 40 s; `healthy` | 1 repair |
| Corrupt blob files, and another node emptied | The node exits | It keeps voting; the longest read took 71 ms |

## Where to measure

- **Around requests, on the event loops.** This would be one code path for the simulation and for real disks. Rejected by reasoning:
  it includes queues, so a busy disk would count as slow. That was the old detector's mistake. A log write waits for the previous
  sync and then its own, so 250 ms reached its limit.
- **Only probes.** They do not depend on load, but they miss damage in the files that clients read.
- **Around system calls** (chosen), in `PosixDisk` and in a RocksDB `FileSystem`. The simulation reports the delays of its work items.
  Each operation costs two clock reads and two mutex locks; that cost was not measured.

Page cache hits hide a slow device from a mean and from percentiles: 1,000 hits of 10 us and one read of 150 ms average 0.16 ms.
Weighted by duration they give 140 ms.

Requests avoid a faulty disk, so it would soon look healthy and delay clients again. Doubling the hold time would also delay the
return of a repaired disk. The node probes instead, and only while the disk is faulty. It opens only table, blob and segment files:
closing RocksDB's `LOCK` would release its POSIX lock.

## Equally slow disks

Limits are relative to the median of the other nodes, which the controller returns with each report. The node's own latency is left
out, because it may be the only node that reads.

That was not enough. With simulated delays of up to 1 s everywhere, the first leaders were stalled before the median arrived, resigned
for followers that were not stalled yet, and most shards had no leader for a while. A follower now also declines to succeed for 1 s after
an operation that took a fifth of the stall time. The same scenario then had no election.

An unhealthy follower campaigns after 1 s without a leader, unless it is stalled: it could raise its term without ever asking for votes.

The scenario also found that a prepare timed out after 500 ms in every attempt. Its timeout is now the mutation's age, up to 5 s.
With syncs of 700 ms, a publish into another directory never finished in 40 s before, and takes 2.8 s (at most 4.2) now.

A stalled leader whose followers are all unhealthy first stepped down after 2 s, if they were ahead at that tick. With delays of up to 2 s
everywhere that happened by chance, and the election took up to 9 s. It must now trail them for 3 s without progress. Elections on such
disks are still slow, because their timeouts start at 500 ms.

## Errors

A metadata read error used to end the process. Rebuilding the damaged replica from its peers was rejected: while a second of three
nodes is empty, that discards a log which the quorum needs. The node now gives up the leadership and keeps voting.

A failed verification put the chunk back on the list of damaged ones, which caused the endless repair. Repair now reads its result
back, and pauses if that fails. The first version resumed when that chunk was deleted, and then repaired everything again.

Two faults appeared only once the faulty node stayed up:

- The healthy members could not list its chunks, and so called themselves incomplete. `safe-to-stop` then refused to stop the faulty node.
  Only a chunk that is found missing now counts in a comparison with such a peer.
- A node waited for its manifest before it used a new map, so a stalled disk stopped its reports and left its gateways with an old map.

## Left out

The controller does not move copies off a faulty disk, because one bad sector should not copy terabytes. `SlowNodeDetector` remains,
because it finds slow processors and links. A replica that cannot apply entries for 2 s still resigns by its own rule.
