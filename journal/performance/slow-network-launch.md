# A first launch on a slow network

**Problem.** On separate machines with a round trip of 2.3 ms, a mount's first `task` took 14.8 s, and 35 s beside the [farm at full size](full-size.md#the-second-run).
Every earlier figure of a launch was from the loopback. This reproduces it on one machine:

```sh
scripts/delay_loopback.py 2 scripts/benchmark task --headline --sessions 1 --count-requests --duration 10 --idle-time 9
```

## A wrong guess

The first task sent 2,400 `shard_read_inodes` requests for export checks, so those looked like the cause. But the launch took 5.2 s without an export, against 6.8 s with one.

A trace of the client's requests showed that they were nearly all serial: **the prefetch had not started.** A burst needed 16 misses within 100 ms, and only the waits for lookups were exempt.
Each package also costs a getattr, an `opendir` and two listings, which took 50 ms. The burst's retention, the window for the members of a collection, and the 20 ms for which a caller waits for a prefetch were in wall time too.

## Changes

| Change | Its own gain, one run of development builds at a load of 25 to 90 |
|---|---|
| The prefetch's windows are in think time, which excludes every wait of the metadata cache. A caller waits for a prefetch for four times the mean wait, from 20 to 200 ms. | The launch: 8,100 to 1,573 ms |
| A directory takes its export from the read that has found it; [the design](../design/export-cache.md#pointers-from-other-reads) | `shard_read_inodes`: 2,300 to 1,267. **No gain in time was shown**: that launch took 1,901 ms, at a higher load. |

Release builds of 3005b7f4 and d25d01bf, alternating, both with `--kernel-cache-mode names`, at a load of 110 to 160:

| | Before | After |
|---|---|---|
| First task, ms | 9,505; 9,397; 8,162 | 2,896; 2,716; 2,913 |
| Its launch | 8,433; 8,047; 7,051 | 1,797; 1,666; 1,581 |
| Requests at shards | 3,784; 3,771; 3,799 | 2,402; 2,705; 2,697 |

The cost: a client that waits most of the time, as in an overload, is in a burst more often. The credits still limit its unused prefetches to one per 32 misses.

## What remains

- **On separate machines the first task was no faster:** 12.2 s against 10.7, and 28 against 23 [beside the farm](full-size.md#render-tasks-beside-it). The cause is not traced.
- A warm task takes 1.4 s at this round trip, of which 0.8 s are 40 appended log lines, four frames and 64 tiles. Each is one or two round trips.
- The first five packages precede the burst, and cost six serial requests each.
- On three nodes a launch is busy enough to send `opendir` directly to each directory's leader, whose lane has read no pointer. That is the probable source of the remaining searches.

**Tests.** `LaunchOnASlowNetworkPrefetchesItsPackages`, `PrefetchThrottleTest`, and `DirectoryThatALookupHasFoundNeedsNoSearch`.
