# The limits of the release candidate, on 145 machines

The tester is a model. It tested a2f82ce0 on 48 servers with 900 million files and 97 client machines, for 627 core-hours. [The tables](../performance/full-size-release.md) have every figure.

## What ran

| Load | Duration | Faults |
|---|---|---|
| `fill` with 72,000 sessions | 27 minutes | Afterwards, a kill of all nodes |
| `farm` on 9,504 mounts at 250,000 calls/s, with render tasks: 595,442 publishes | 600 s | A kill, a rack cut off, a power loss |
| The same, with half of the mounts from d25d01bf | 60 s | None |
| 40,000 creates/s in one directory, 2,000 moves/s, 3,000 reconnecting sessions, `peak` and nine snapshots | 50 s | Three kills |
| `fsck` | 706 s | |
| Eight times those creates, moves and storm operations | 50 s | Three kills |

## Finds

Each was seen in one run, has no script, and costs only time.

1. **A stall of 20 s without an injected fault.** A slow disk and a demotion left five hot partitions on one lane. It received each lookup 3.3 times; by reading, those are the mounts' hedges. The farm's rate halved for 23 s.
2. **Mounts stay on a gateway that lacks CPU time.** One that lost 3.8 of 8 cores was demoted after seven minutes. Its 2% of the mounts had 55% of the latest 1% of the publishes, which started over 140 s late.
3. The known collapse of an overloaded hot directory stalled calls for 44 s, above the documented 25 s. One snapshot failed there after its 20 s of attempts.

## What passed

No call of a load generator failed or gave a wrong answer. Every remaining frame was read back, and `fsck` was clean. Six snapshots that were taken beside moves and crashes each had all 1,500 moving directories exactly once.

## Not tried

Servers of d25d01bf on the same machines, NFS, large frames, the loss of a disk, a power loss of the metadata store's disk, and `fsck` after the eightfold load. Frames that `farm` deleted after 20 s were not read back.

## Leads

- Publishes and deletions in popular shots stalled for up to 13.7 s.
- A mount's first render task took 47 s beside the farm, and 3.1 s without it.
- Mounts of both builds logged `fuse: writing device: Invalid argument`, four times in all. No call failed.
- A serial `find` in a snapshot visited five directories per second, beside `fsck`.
- `fsck` needed 280 s for 1,692 suspects.
