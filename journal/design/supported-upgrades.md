# Rolling upgrades start at release 0.4.0

**Problem.** About 100 conditions on feature versions 2 and 3 let nodes of 0.2.0 and 0.3.0 run beside newer ones. Each was a second code path for every later
change, and five known issues existed only on those paths, two of them losses.

**Decision.** The conditions are deleted, 600 lines net. Decoders and defaults stay, so a stopped cluster of any release opens, and uses the formats of version 3 at once.
Its map keeps the old version until every node has answered, and then goes directly to 4.

## Keeping older nodes out

An older node can appear in three ways: it still runs when the first new one starts, it was down during the upgrade, or it joins later with an empty or restored disk.

| Option | Result |
|---|---|
| Ask the peers at the start, and exit | Covers the first case, before RocksDB rewrites anything. Kept, for maps below version 3 only. |
| Keep asking, and exit later | One forgotten machine would stop all the others. Not built. |
| Refuse `GetClusterMapRequest` without a new field | Misses a restored disk, and 0.4.0 seeds would refuse the field. Not built. |
| A first message on each connection | An extra frame, which a simulated connection can lose or reorder. Not built. |
| A second ALPN name | Kept. Old servers skip an offer that they do not know, and both sides learn the result before any frame. |

The admission check that refuses revoked certificates also refuses nodes with transport version 1, in both directions, unless the map has version 3.
The error is `kUnavailable`. With `kInvalidArgument` a joining node would exit, but an old gateway would pass `EINVAL` to its clients.
An old node therefore waits, and on an empty disk logs the advice.

ALPN cannot tell 0.4.0 from 0.3.0. So a map below version 3 excludes 0.4.0 too, and 0.3.0 can still join during an upgrade from 0.4.0, as it could before it.
The manifest's first line says format 3 before any store opens, so an upgraded node cannot return to a release that would misread it.

## What stays

- `kLoggedHoldDelay`: removing it changes when NFS orphans are reclaimed.
- Raft's handling of two disks of one node as voters, which a log of 0.3.0 can contain. Tests create that state with the planted bug `raft.skip_transitions`.
- `accepts_wide_times` and the flags of `ClusterFeatures`, which 0.4.0 reads. Their defaults stay false, because the codec omits trailing defaults.

The client's unit tests had run against a fake cluster without features, so their model test covered only the write path of 0.2.0. The fake now commits uploads.

## Archives

0.4.0 needs two. A full cluster releases replaced chunks, and only a full cluster keeps truncated inline rows. A 256 MiB xz dictionary, which spans the replicas,
shrank the larger one from 11 MB to 4.1 MB.
