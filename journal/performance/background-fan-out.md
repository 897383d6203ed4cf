# Background work that grew with shards times home shards

48 nodes have 384 shards, of which 48 are the home shards of sessions. Two protocols ran between each of those 18,432 pairs, up to once per second.

## Reclamation polls

A shard with an orphan asked every home shard for a round, and polled it each second until its sessions had reported.

| Option | Outcome |
|---|---|
| One shard collects the reports for all | Not built. It would carry all open inodes of the cluster in each cycle, and needs its own [logged cycle](../design/chunk-reclamation.md). |
| Combine the polls per pair of nodes | Not built. It saves a factor of eight, and stays quadratic. |
| Space a shard's cycles, and poll only when reports can exist | Chosen. It changes only delays. |

A cycle costs the same for any number of orphans. The cluster now begins about 128 rounds per second, and collects each once, two keep-alives later. The first deletion after a pause does not wait for a slot,
nor does a full batch or a shard that lacks metadata space. The mean interval is limited to 120 s, so above 44 nodes the rate grows again.

The cost: under continual deletion on 48 nodes, space returns after up to three minutes instead of ten seconds.
At first only the write limit of the metadata disks, or a cluster without any space, ended the pause. It now also ends at 10% of available capacity (`ReclamationPacingTest`).

| 48 local nodes, 2,000 sessions, 100 creates and deletions/s; one run each of development builds | Requests/s | Cores; idle is about 1 |
|---|---|---|
| Before, over 10 s | 17,523 | 4.3 |
| After, over 120 s | 255 | 1.3 |

## Ended sessions

Each home shard told every shard, which logged a fence and then a purge.

| Option | Outcome |
|---|---|
| A clean close names the shards with its locks, and the rest are fenced each minute | Not built. It trusts the client, and does nothing for expiries. |
| Receivers delay and combine the fences | Not built. The requests stay quadratic. |
| Shard 0 relays the additions of all home shards in rounds | Chosen, from 96 shards and feature version 4 |

The relay stores nothing. It tells each home shard which shards have committed its additions, and that counts only for shards that had acknowledged the previous set. All others get the whole set directly,
so [locks still wait for every fence](../design/lock-covers-other-files.md). A fence schedules no purge if the sessions have no row on the shard.

| The same cluster, 10 session ends/s; both changes together | Log entries per session | Cores |
|---|---|---|
| Before | 711 | 4.5 |
| After | 11.5 | 1.1 |

The cost: an end can wait for two rounds, which are 4 s apart on 48 nodes and at most 5 s.

`tests/models/fence_relay.pml` has 5,636 states. It finds a violation if the home shard ignores the previous set, if the relay ignores a failure, and if a request joins a running round. It checks no liveness.
`LockFileFenceTest` detects the planted bug `session.relay_ignores_failure`. Random faults needed 17 s to find it, so each seed now first takes the majority from a data file's shard; that takes 1.4 s.

### Independent test

Seven real nodes with 98 shards began as 0.4.0, beside a stream of short sessions. One mount held 20 locks in 20 directories, a mount of 0.4.0 waited for them, and the holder was evicted. One run each:

| Event | Seconds from the eviction to the last grant |
|---|---|
| None, with 0.4.0 and with the relay | 0.8 and 0.7 |
| The last node is upgraded | 1.6 |
| The relay's node is killed 0.3 or 1 s later, or paused before | 1.5, 1.3 and 1.6 |
| A node is added, and then gets shards | 3.7 and 1.0 |
| Three nodes are killed, the relay's majority | No grant in 15 s. `recover` then ended all sessions, as it must. |
| After `recover` | 2.9 |

`check-upgrade` passed with 12 nodes and 96 shards. A real mount stops writing when it learns of its eviction, so only the simulation checks late writes.
