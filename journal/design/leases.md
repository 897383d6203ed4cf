# Leases: long-lived keys under one lease per session

## Problem

A launch is 200 lookups and a `stat` through a mount is one lookup per component. They must be cached without a mount ever
showing a moved directory twice, also when a server's clock stops.

Release 0.2.0 gave each directory two one-second leases, renewed on demand, one after another along a path. With 9,504 mounts on 48
servers it served 23,800 of 250,000 calls/s. A mount with 21 warm `stat` calls per second sent 52 requests, plus 12 probes for its recall
poll, and a publish after 10 s took 19. Slower calls let more leases lapse, so the overload sustained itself. Its design had
rejected one lease over many directories by reasoning alone, and its benchmarks had used busy clients, whose renewals are amortized.

## Options

A renewal is safe without a server's clock only if a quorum answers after the client has sent it. The options differ in which quorums.
The costs are computed for 48 servers with two lanes and 198 mounts each; only the last option was built.

| Option | Cost per server | Why not |
|---|---|---|
| Renew a few hundred keys in one request | Each lane asks each leading lane three times a second: 1,150 packets/s, and up to several thousand for the ReadIndex rounds | The request grows with the cache, and the rounds with the cluster. A mount that wakes up waits for a round over all its shards. |
| Long-lived keys, with a round per shard in use | The same packets | The same rounds |
| Long-lived keys, one liveness shard for the cluster | Least | Its election suspends every cache. |
| **Long-lived keys, each broker registered on a shard of its choice** | 400 replies/s, and at most 100 confirmations/s at any cluster size | Chosen. A dead broker whose registry shard has no majority blocks changes of its keys. |

## Rules

Each has a planted bug that the random seeds find (`planted_bug_test`).

| Rule | Planted bug `lease.*` |
|---|---|
| A change, an intent or a split recalls first, and no key is granted meanwhile. | `change_skips_recall`, `move_keeps_path`, `grant_during_recall` |
| A grant that a recall may have overtaken is discarded. | `gateway_keeps_overtaken_grant`, `client_keeps_overtaken_grant` |
| A lease counts from the request, and needs a confirmation that started later. | `timed_from_reply`, `client_ignores_expiry`, `renewal_skips_confirmation` |
| A renewal delivers missed recalls, or a new epoch. | `renewal_omits_recalls`, `values_outlast_epoch` |
| A broker waits for its clients, and a shard for a fenced broker's leases. | `gateway_skips_wait`, `fence_skips_wait`, `fence_backdates_countdown`, `fenced_broker_resumes` |
| A new leader [adopts](../performance/farm-faults.md#the-second-dip) all keys of its shard, and delays marked directories until then. | `keys_outlast_leader`, `new_leader_skips_wait` |

A call may use the cache if it *started* before the lease's expiry. A call that waits for a renewal is therefore answered from the cache even if
the renewal takes over a second. The wait is four times the last renewal's latency, and at least 250 ms.

## Results

One real mount on three local nodes, with 12 directories 8 deep. Requests are from the servers' counters and include a keep-alive every 3 s.
The mount's TCP segments with data were as many, so there are no probes.

| | 0.2.0 | Now |
|---|---|---|
| Requests per second at 21 warm `stat` calls | 52 | 2.5 |
| An idle mount | keep-alives | keep-alives |
| A publish after 10 s, with an `fstat` | 19 | 6 |

The publish is a renewal, a create, the `fstat`, a write, the lookup of the rename's source, and the rename.

With 48 servers and 9,504 mounts, together with other changes of the request path, one run of `farm` served 252,000 calls/s. The median server had
365 renewals, 98 confirmations, 6 recalls and 860 leased lookups per second, while its shards read 62 entries.

In the simulation with five nodes (`LeaseFaultTest`), a move waited 1.12 to 1.14 s when the holder's gateway was killed, paused, cut off, or partitioned
with a stopped clock, and at most 0.54 s when another node was.

### The cold path

| Option | Result |
|---|---|
| A lease request before the read | 0.2.0. Two requests per component. |
| The read carries its grant | One request per unknown component: 3.9 per cold `stat` in `farm`. |
| Values cached at the broker | Kept. About 93% of the leased lookups of the run above reached no shard. |
| The reply includes a chain of only subdirectories | Kept. 111 instead of 136 leased lookups/s, with 32 local mounts and 128 directories, in one run each. A count on the tree's shape gives 12% with 1,024 directories. Latencies did not differ measurably. |
| The reply includes all subdirectories | Not built: the client would hold its shot's siblings, and their moves would involve it. |

### Split directories

`posix_bench` lists 20,000 new files and calls `stat` on each. Three defects made that slower than in 0.2.0:

- A listing's grant covered only the inodes on its partition's shard. Each file from before the split, about 40%, cost a lookup with two
  quorum rounds. The gateway now leases one file per other shard before it reads their attributes, and that key covers the rest.
- The attributes of a split directory are never granted, and the client applied that refusal to its entries too.
- Each of eight concurrent refusals doubled the client's backoff, so it began at 1.6 s.

With 8 threads on one mount for 4 s, in one simultaneous run on an overloaded machine, 0.2.0 made 15,982 calls/s, the first version 4,164, and
the fixed one 7,053. Its last third sent no lookup to a server. Two costs remain: a page that was listed during a refusal is not prefetched, and the
permission check of a split directory is a fourth FUSE request per `stat`, with a read of `/proc/TID/stack`.

## What failed

- **A paused gateway stalled a move for 2.8 s** in the simulation. The shards of a failed node change their leaders twice, a second apart, and
  a call to a recently silent node takes up to 1.6 s to fail. The leader now asks the registry while the recall is still outstanding.
- **A killed gateway that also led its registry stalled it for 2.1 s,** because each new leader of the registry started its 1.1 s again. The
  registry now logs a countdown. The first version counted the logged time from the leader's start even if that leader had logged it; 1 of 400 seeds
  showed the stale read.
- **Fencing at the first failed recall** was rejected: it would empty 99 caches at each reset connection. It is forced only after 400 ms.

## Policy

- A path walk does not take a directory's content key, although that would save the mount a look at the caller's system call: a shot's move
  would then involve every user of its sequence.
- A miss is not granted the first time. It usually precedes a create, which would pay a log entry and a recall.
- A key is granted only after 300 to 600 ms without a change, and each recall doubles a penalty from 0.5 to 8 s. A limit of 32 s left ancestors
  uncached: `stat` ran at 61,176, 71,098 and 60,684/s with it, and at 83,029, 71,659 and 96,671/s without (measured on 0.2.0).
- A content key covers the files created in its directory. A key per inode would make a listing of 20,000 files log 20,000 marks.
- After eight misses under a content key, the client reads up to 256 entries with attributes. If those are all, it answers every later miss.
- A session that changes its gateway reads its working set again. Versions that survive this would need stored counters, and a failure of one of
  48 nodes causes only about 16,000 such reads (computed).

## The kernel caches no names

[A later design](kernel-name-cache.md) has replaced this one.

A kernel entry timeout starts when the calling thread processes the reply, which can be arbitrarily late, and
invalidating an entry takes the parent's lock, which the mutation that caused the recall may hold.

`FUSE_NOTIFY_INC_EPOCH` takes no lock, but makes the kernel discard each dentry instead of revalidating it. That would
detach mounts below the directory, and drop the inodes with their cached pages, at every recall. It was not built.
