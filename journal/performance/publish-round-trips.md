# The serial round trips of a publish

**Problem.** Loopback hides round trips. Below an export, a studio's publish [sends 42 shard requests](task-baseline.md#the-requests-of-one-publish), and its lookups are forwarded.
The [output connection](publish.md) also ended after one minute, which is shorter than the render time of a frame.

## Method

The kernel had no `netem`, so `scripts/delay_loopback.py` delays every packet of one network namespace. With a round trip of 10 ms, a time divided by about 11 ms counts serial round trips.
Eight nodes of a development build ran on a busy machine. Times are the p50 of `publish_calls`.

```sh
NODE_COUNT=8 scripts/delay_loopback.py 10 scripts/benchmark hot-publish --headline --sessions 1 --frame-size 16KiB --count-requests --rate 2
```

## The output connection

It now carries uncached lookups in the output directory, attribute changes, and reads of the newest file. A probe every 50 s keeps it open and follows the leader.
Such a lookup requests no keys, so each create allows only eight; otherwise a directory that is read after one write would never be cached.
A publish took 199 instead of 219 ms, two round trips less, in one run each.

Writes above 16 KiB still go through a gateway. Sending them to the leader needs a second connection, to a data lane.

## Recalls in a transaction

A prepare or commit that met a leased key aborted, reserved its locks and planned again. It now waits up to 50 ms, but only for recalls that it has started:
if every attempt waited, a dead holder would keep the intents, and so block their readers, for most of 1.1 s. The move of a leased directory takes one attempt (`RecallWaitTest`).
Its time was not measured, nor that of reading both ancestor paths in parallel.

## Each change's gain

One run each, not alternated. With a nominal 1 ms, the relay and the load made a round trip with its processing about 1.6 ms.

| Build | 10 ms | Serial round trips | 1 ms | Shard requests |
|---|---|---|---|---|
| Before | 219 | 20 | 33.8 | 44 |
| Lookups on the output connection | 199 | 18 | 29.7 | 45 |
| Also [the export cache](../design/export-cache.md) | 112 | 10 | 16.6 | 6.5 |

## After idleness

An independent count used a round trip of 20 ms, so that one takes 21 ms with its processing. Frames have 16 KiB, eight levels below an export.

| Build and case | Publishes | p50, ms | Round trips: create, write and rename | Sum |
|---|---|---|---|---|
| `O_TRUNC`, two per second | 19 | 211 | 4, 2, 4 | 10 |
| `O_EXCL`, two per second | 20 | 170 | 2, 2, 4 | 8 |
| `O_TRUNC` after 125 s of idleness | 4 | 274 | 7, 2, 4 | 13 |
| The same with 0.4.0 | 1 | 718 | 17, 3, 14 | 34 |

The ten are two lookups and three commits. A [writer's lease](../design/writer-lease.md) would remove the lookup of the rename's source.
The three after idleness renew the mount's lease for the path walk: gateway, registry and ReadIndex. The count of 23 for 0.4.0 from its code omits that.

A mount's first publish is forwarded, and its second filled the export cache of the leader's lane; with those two, the p50 of three publishes was 401 ms.

| Build, after 125 s of idleness | Publish of the mount | ms, one sample each | Round trips |
|---|---|---|---|
| Before | Second | 682 | 32 |
| The lease stays valid | Second | 795 | 38 |
| The same | Third | 213 | 10 |
| Also, the new connection fills the export cache | Second | 216; 219 | 10 |

**The lease stays valid** for ten minutes after a publish, through ordinary renewals every 0.75 s. A later publish takes 13 round trips.
In three runs with 24 idle mounts, that cost each mount 0.23 ms of CPU time per second, and the three servers together 0.4 ms per mount.
The rename of their common directory now waits for their acknowledgments: 8.9; 6.1; 5.6 ms, against 3.5; 5.8; 3.6. A mount that dies in those ten minutes delays a change by up to 1.1 s, as a busy one does.

| Option that was not built | Why not |
|---|---|
| A renewal that uses the broker's recent confirmation | It leaves 11 round trips, and changes the safety argument. |
| The lookup of the new name beside the renewal | It also leaves 11, and the name is unknown during the path walk. |
| Renewals after every create | Every workstation would renew, not only those that publish. |

**The unused output connection.** A trace of five runs showed it once: beside a rename of 508 ms that was sent twice, the client took the leader for unusable for 4 s.
That closed the connection, and the next attempt came after 50 to 60 s. It now follows after 1 s, with a backoff, and so does one after a failed probe or a new predicted leader. In that run it was open again after 3.9 s.

## Open

- The connection follows the node directory, not replies, so it can stay with a former leader, which forwards.
- The changed schedule exposed exhausted metadata disks in `reelfs_simulate --seed 11` and in two cases of `SmallMetadataDiskTest`.
  `LeadersWithLargeDisksDoNotFillAFollower` once released the log's reserve even after 85001e78. Its cause was [found later](../reviews/publish-and-small-disks.md).

## A log took the output connection

In a trace of `farm` with a round trip of 20 ms, one of three workers had every request of every publish forwarded: twelve round trips instead of eight. The connection went to the directory of the first written file, and moved at most once a minute,
only at a write. By that rule, a task that starts a log in another directory and publishes minutes later forwards most requests of each publish.
A rename in the written directory now takes the connection at once, and keeps it against plain writes for ten minutes. A client opens at most two connections per minute instead of one.
`OutputConnectionTest.LogInAnotherDirectoryDoesNotTakeTheConnectionOfPublishes` counts the direct requests.
