# The latency of a publish

**Problem.** On [48 servers](farm.md), a publish took 75 ms at the median and 242 ms at p99, against an echo chain of 16 and 73.

Every run below has 6 servers and 1,188 mounts on 12 machines, all with 8 cores, at 31,250 calls/s after 25 s of warm-up. `directory_partition_limit = 8` gives a hot partition
the 625 creates/s that it has on 48 servers. Times are p50 / p99 in ms. **Each figure is one run.** An instrumented build, which was not committed, recorded every FUSE
request, call and commit, and switched variants every 0.5 s by the wall clock. A variant has 700 to 1,000 publishes, so its publish p99 rests on ten samples or fewer.

## Roofline

A publish has three durable commits in series. Packets are those that servers send, with five voters and without ACKs.

| | Round trips | Packets | Echo chains, without the three syncs of 0.8 ms |
|---|---|---|---|
| Before: three forwarded commits and a lookup | 12 | 28 | 2 |
| Before, into a moved shot: also two misses, the new entry, its inode, and 3 to 10 cold components | 26 to 33 | 58 to 65 | 4.3 to 5.5 |
| Three forwarded commits | 9 | 21 | 1.5 |
| **Now: three direct commits,** each sent to four followers | 6 | 27 | 1 |
| Now, into a moved shot | 6 or 7 | 27 or 28 | 1.2 |

## The trace

A quarter of the publishes found their shot moved, and they were 82 of the slowest 87. Those sent 12.6 requests on average, and the unmoved ones 4.2.

Wrong guesses: renewals ran in the background in every publish that was examined, and the start delay was only 13 ms of a p99 of 109. A forwarded commit of 8.8 ms was 2.6 to the gateway, 1.8 to the
leader and 4.3 in Raft, of which 1.0 was the holding of appends and 0.8 the sync. A rename cost two writes because the kernel looks up its source.

## Changes

| Change | Its own gain |
|---|---|
| The mount assumes that the source of a rename is the file that the thread has just created | One quorum read of about 8 ms in every publish. The rename fell from 2.2 to 1.4 times the write. |
| The lookup that the kernel repeats after a failed revalidation reuses the miss | One quorum read per moved publish |
| A moved directory's cached permissions are reused, and its new name is leased at once | Two round trips, and two more lookups within 0.6 s of the move (counted, not timed) |
| A lookup returns up to 128 directories below it, through those with at most four subdirectories | 336 to 215 lookups/s per client machine, of which the rows above explain about 15; cold `stat` 9.7 to 7.2 |
| After a move, the client refreshes both names of an output directory; the miss has a key of its own | A moved publish sends 0.5 more requests than another instead of 2.7, and takes 4 ms longer instead of 18. This includes the fix of the link count below. |
| One direct connection to the leader of the output directory | 37.7 / 122 to 30.1 / 105; with a slow node 42.7 / 125 to 35.9 / 122 |
| A group with under 80 entries/s sends each to all followers | 32.5 / 142 to 30.1 / 105; with a slow node 39.6 / 125 to 35.9 / 122. It costs up to 3% more packets. |

| Build | Publish | Echo chain | Ratio at p99 |
|---|---|---|---|
| Before, on two clusters | 46 / 109; 51 / 129 | 13 / 28; 14 / 34 | 3.9; 3.8 |
| The first four changes | 41 / 88 | 13 / 31 | 2.8 |
| Also the refresh, and the kernel's name cache | 39 / 80 | 14 / 32 | 2.5 |
| All, but each of the last two was off for 40% of the time; one server lost 1.6 cores to its host | 34 / 129 | 15 / 68 | 1.9 |
| Before, with 12 ms of jitter on one server | 89 / 328 | 18 / 80 | 4.1 |
| All, as above, with that jitter | 42 / 139 | 17 / 89 | 1.6 |

In both runs with jitter, the controller had taken all leaderships from the slow server. Most of the slowest publishes are now three slow commits.

## What went wrong

- The prefetch first trusted the cached link count, which a path key does not cover. A gateway that had seen a directory while it was empty never prefetched below it.
- Reused permissions are stale if the gateway was fenced while its read waited. The client therefore checks its lease again after the reply; `FencedGatewayTest` fails without that.
- The kernel fails a rename by itself after a trailing slash, and no request shows that slash. The mount therefore reads the two paths from the caller's memory. A lease on each
  new name was rejected without a run: it would add 40,000 keys/s.
- The `ESTALE` for a wrong assumption was first converted to `ENOENT`, which gave `EACCES` for a missing source. The Linux 6.1 guest has no `/proc/TID/syscall`, so it tests only the fallback.

## Batching rules, switched off one at a time

Creates as the mount times them. The closed loop's variants inherit the queues of their predecessors, and differences below 5% are noise.

| Without | 31,250/s | 125,000/s | Its packets/s per server | Closed loop, creates/s per client machine | Decision |
|---|---|---|---|---|---|
| Nothing | 8.8 / 17 | 22 / 47 | 13,300 | 2,625 | |
| Batching of calls | 8.6 / 16 | 21 / 39 | 15,400 | 2,631 | Kept: no gain here, but it prevents [the collapse of packet-limited hosts](large-clusters.md) |
| Holding of appends | 7.8 / 14 | 21 / 44 | 16,100 | 2,487 | Kept for its packets |
| Follower batches | 7.8 / 14 | 21 / 45 | 14,300 | 2,504 | Kept for busy groups only |
| Holding of ReadRequests | No change | 23 / 47 | 13,000 | 2,525 | No gain here. Kept for `peak`, which is mostly reads and was not run without it. |
| One read round in flight | 8.4 / 16, with the row above | 22 / 47 | 13,500 | 2,599 | The same |
| Raft responses on the leader's connection | No change | 21 / 50 | 13,900 | 2,605 | Kept for its packets |
| An entry to all followers once a second | No change | | | | Deleted |

## The limit

The six servers held 125,000 calls/s, the load per server of 1,000,000/s on 48, with a publish of 80 / 262 and an echo chain of 21 / 47. A closed loop reached 190,800/s. Both
precede the last two changes. The bound is the latency of a create, 29 ms, because each worker has one call in flight. The servers then sent 14,000 to 20,000 packets/s, about the
limit of these machines, and used 1.6 of 8 cores; a client machine used 5.8. **48 servers will do worse per server,** because their forwarded requests share no packets.

## Not done

- Shards with orphans poll the 16 session shards every second, about 200 requests/s for each of those on 48 servers. Six servers had no orphans.
- Renewals and their confirmations are about a tenth of a server's packets.
- A mount refreshes its list of leaders only periodically. After a change of leader, its direct requests are forwarded until then.
