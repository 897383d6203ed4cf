# The cache of export membership

## Problem

Below an export, each directory request read every ancestor: 36 of a publish's 42 shard requests, and two serial round trips before each lookup, create and rename.

## Design

A directory changes its export only when a move crosses an export's root. A move already checks the parent pointers of exactly the directories whose subtree it enters or leaves,
at their own shards. So each such check recalls that directory's *subtree key*. The coordinator needs no list of exports, which could be out of date.

A gateway lane has one table for each set of export roots. It needs the keys of all of them, because a move into an inner export crosses only the inner root.

| Rule | Bug in `tests/models/export_cache.py` | Also planted in `ExportCacheTest` |
|---|---|---|
| A parent check recalls the key, in an intent, a validation or the commit. | `move_skips_recall` | Yes |
| A validation keeps no lock, so the key can be granted before the commit. Readers therefore wait for the coordinator's locks, as for an intent. | `reader_ignores_coordinator` | No |
| A grant that a recall may have overtaken is discarded. | `keeps_overtaken_grant` | No |
| A new grant starts empty tables. | `entries_outlast_key` | Yes |
| A hit needs a confirmation of the broker that started after the request arrived, or at most 0.8 s earlier. A fence waits for that. | `ignores_expiry`, `fence_skips_wait` | The first |
| An earlier confirmation counts only if the client's clock shows that the gateway's has not stopped. | `trusts_own_clock` | Yes |
| A search fills only the table that existed at its start. | `search_outlasts_key` | No |

The model has 152,266 states, one export, atomic validations and no leader changes. A repair that changes a parent checks all old and new ancestors. A forced recovery empties the tables.

**Clocks.** The first version trusted the gateway's clock, so a virtual machine whose clock stopped during a pause served a directory for 1 s after it had left its export.
Every request already carries its sender's wall clock, also in 0.4.0. A connection keeps the largest offset between the two clocks. A request whose offset is 0.2 s smaller
shows that the own clock has lost time, and earlier confirmations no longer count on that connection. A new connection, a delayed frame or a step of the client's clock costs one confirmation.
A stop is hidden only if the client's clock loses the same time between two requests. NFS has no such time, so each compound waits for a confirmation.
The frames of `FramePacer` have the time 0, which at first ended every agreement; only requests count.

A lane renews its confirmation and its map for 30 minutes after a native request, or the first request after idleness would wait for four more round trips.

**Files.** The read of a native open returns the file's link directory, so an open in a cached directory is one request. It has no effect, so it is authorized afterwards.
A lane remembers that the files it has created are no directories, which spares their `setattr` a read.

## Pointers from other reads

A miss cost two serial rounds of reads, and a read of every ancestor. But the lookup or listing that has found a directory has just read its parent pointer from its shard, at an instant without an intent, as a search would.
The lane keeps those pointers. A directory whose parent is in the table takes the parent's export, after one confirmation, which all waiting requests share. On a busy lane it has usually happened already.

| Rule | Bug in the model | Also planted in `ExportCacheTest` |
|---|---|---|
| The read started after the newest table was created. | `pointer_outlasts_key` | Yes |
| The confirmation started after the read had ended. | `pointer_skips_confirmation` | No |

With them the model has 357,664 states. Using a pointer from before the request's arrival without a confirmation was rejected: a delayed frame can hide a stopped clock.
[The gain](../performance/slow-network-launch.md#changes) is half of the reads of a first launch.

## Options that were not built

| Option | Why not |
|---|---|
| A key for each parent pointer | Every shot move would recall it, and its publishes would search during the backoff. |
| A confirmation for each native request | It needs no clock, but takes the two round trips that the cache saves. |
| A search that ends at a cached ancestor | It was built (8eb5c074). A fenced gateway does not know that the ancestor has left, so the answer would need a confirmation after the reads. A miss now reads the whole path. |
| Keys that shard leaders hold, checked in each step | Raft would fence a stopped holder without any clock. But a move across a root would need every shard. |
| Entries from the lookups that the broker answers | The broker can still have a name whose move has been validated. |

## The independent test

| Finding | Change |
|---|---|
| The stopped clock | Above |
| `IsolatedGateway*` missed its planted bug, because it probed after the move, when the lease of the map had also expired. | It also probes when a fence can first end. |
| The broker evicted subtree keys first, since they have no holders. That was safe, but emptied the tables. | It keeps them. |
| An NFS rename between exports searches with the moved directory as a root, which requested a key for each such directory. | It bypasses the cache. |
| An open compared the file's directory with a table from before its read, and wasted that read in an export's root. | It authorizes the directory after the read. |
| The inodes that are known as files outlasted a forced recovery. | They are cleared with the tables. |

`suspects/directory_leaves_cached_export.py` moves a directory between two exports and the outside, while a node is isolated, paused or killed, and probes six mounts.
It had no violation in 28 rounds, in 26 rounds of a rolling upgrade from 0.4.0 with mounts of both releases, and in 12 pauses with a stopped clock (a preloaded `clock_gettime`).
No control shows that those pauses would expose the first version, because a mount's lease renewal precedes its request; the simulation does.
While a node of 0.4.0 remains, a mount can open a file that has left its export, as in that release.

## Not done

An NFS GETATTR of a file still reads its links first. `Compound::select_file` could read the attributes beside the authorization, and keep them in `SelectedFile`.

A [second test](../reviews/publish-and-small-disks.md) covers the confirmation and `recover`.
