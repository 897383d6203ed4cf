# The farm at the studio's size

**Question.** Do 48 nodes with 900 million files serve 250,000 calls/s from 9,504 real mounts for ten minutes, with deletions and faults?
One machine holds at most 700 mounts, and its disk about a tenth of those files. The earlier runs on 48 machines lasted 15 s on an empty cluster.

A rehearsal on six servers first answers what the loopback cannot: how fast the files load over this network, how much disk a node needs, and whether every step of the procedure works.

## The rehearsal

6f10bc57 on six servers with 8 cores, and 594 mounts on six machines with 4 cores. One run of each step; 11 core-hours.

| Step | Result |
|---|---|
| Loading 2 million files, a tenth with 2 KiB and a hundredth with 80 KiB | 29 s |
| Loading 12 million empty files | 103 s, or 19,000 per second and node. The machines were half idle; compaction took 14% of their CPU time and the metadata lanes 8%. |
| `farm --headline` with deletions, at 15,625 calls/s | **The client machines saturated at about 11,000 calls/s.** A call cost 1,690 us in the mount, against 530 to 590 in 0.3.0. Reads of `/proc` were 15% of the machine. |
| `fsck` of 14 million files on five nodes | It had reached the file data, its last phase, when it was stopped after 100 s |

So the full size is out of reach without the kernel's cache.

A mistake: the log of one node was moved to the disk that loses unsynced writes, and not synced. After the power loss the node found an empty `raft/identity` and refused to start, as it should.
The cut of a rack then took the majority of some shards, and calls waited 7.9 s. No call failed or gave a wrong answer.

## The run

48 servers with 8 cores in six racks, and 9,504 mounts on 96 machines with 4 cores. **One run, which missed every floor.** It cost 770 core-hours, about 190 of them while the load generators waited for two that had aborted.
The hosts were oversubscribed: during the load a quarter of the servers lost 20 to 60% of their CPU time to them, and a client machine lost up to 42% under `farm`. The echo chain had a p99 of 356 to 397 ms, against 41 to 68 in earlier runs.

### Loading (389815b1)

| Step | Result |
|---|---|
| 45 million files, a tenth with 2 KiB and a hundredth with 80 KiB | 354 s. One of 72,000 sessions expired, for an unknown reason. |
| Empty files, up to 900 million | 550,000 to 850,000 shard requests/s. It was stopped after 39 minutes, with 39 of 48 processes finished, and 4 of 294,062 random paths absent. Those are attributed to that stop, without proof. |
| A node's store | 7 to 9 GiB on most nodes; the one sampled used 6.5 GiB of memory |
| Demoted nodes | 13 to 15. All shards kept leaders whenever that was checked. |

Each session has a fixed share of the files, so the slowest machines set the end: the last 2% took over five minutes.

- **The Raft log filled six disks.** It grew to 12 to 14 GiB instead of 0.8, and RocksDB got `ENOSPC`. A restart freed five of them within a minute. [The causes](../design/log-size.md) of this and the next findings were sought later.
- **The balancer never rested:** 2,383 map versions in 76 minutes. The machines have 24 GiB available on a file system of 252, so all counted as nearly full. The chunks were then moved to a second disk, behind a symbolic link.
- One node received four times the others' file data during the first step. It led the root shard; the cause was not traced.
- `df -i` showed 80 million inodes for 45 million files.

### `farm --headline` with deletions (0456e3e2, with the kernel's cache)

The balancer was copying shards throughout, and 110 of 384 shards lacked a replica at the start.

| | 30 s at 250,000 calls/s | 600 s at 100,000, with faults |
|---|---|---|
| Calls/s served | 140,753 | 85,458, from 94 of 96 machines |
| Wrong answers | 0 | 0 on those machines |
| Errors | 0 | 24,787; those recorded are calls on crashed mounts |
| A publish's calls, p50 / p99 in ms | 328 / 2,687 | 195 / 1,573 |
| A publish from when it was due, p99 | 48 s | 128 s in the first minute, 49 s in the last |
| Move, p50 / p99 in ms | 2,490 / 28,836 | 479 / 6,029 |
| Echo chain, p50 / p99 in ms | 47 / 397 | 35 / 356 |
| Longest stall | 10.1 s | 7.4 s in the timeline; 2.3 s or more in every ten seconds |
| Mount CPU per call | 1,440 us | |

The faults were a kill, a power loss, a rack cut off for 5 s, a restart, a snapshot (4.4 s) and the loss of a node's data. Their stalls cannot be told from the others. The empty node did not start, because
the script raced with the exit of its predecessor; its shards were rebuilt on other nodes. Beside the load, five lookups of a random path took 250 / 4,030 ms.

**Mounts on eight machines crashed.** `KernelCache::find_path_keys` read the leased values again and dereferenced the result, which is null if the lease has ended since its caller's read. It now uses the caller's values; no test reproduces that window.
Two load generators then aborted in `PathTable` while they verified their frames, which has since been fixed. The others waited for them, so their results were merged afterwards from the group's files.

`fsck` read 1.17 million rows/s in its first 86 s. The rehearsal had three rows per file, which gives 39 minutes, so it was stopped. **The cluster was not checked.**

## The next limit

It is the CPU time of a mount. At 10 calls/s each, 99 mounts kept 48% of four cores busy: 28% in their event loops, 5.5% in fill threads and 1.3% in supervisors, against 4.7% in the callers.
In 5 s, for the 5,200 calls that were due, that machine made 412,000 context switches, 115,000 `writev`, 49,000 `sendto` and 42,000 `openat`. So a call costs about 22 FUSE replies and notifications, 8 fills and 9 packets sent:
with 100 moves/s and a slow worker, the kernel's cache probably costs more than it saves. `off` was not run at this size.

[A later analysis](refills.md) found that refills did not finish on a saturated machine. Before another run: bound the fills by their use, give each node a file system of its own size, and wait for the balancer.

## The second run

**Question.** With enough CPU on the client machines, and with the default options, what limits `farm` at 250,000 calls/s on 48 nodes with 900 million files,
and what does a fault cost there? The first run could not say, because its client machines were saturated. A rehearsal with six servers and an eighth of the mounts first sizes the client machines.

48 servers in six racks, and 9,504 mounts on 96 machines; 100 more mounts moved shots. All are virtual machines with 8 cores on shared hosts, with Linux 7.3 and user-space tunnels.
The limits and `fsck` used the same servers. The second commit has a [shortcut for creates](assumed-miss.md) that was removed afterwards. The command is `farm --headline --rate 250000 --delete-after 20 --warm-up 40`. **Each column is one run, and the two had different client machines**, because their client machines cost 60 to 200 core-hours. Everything together used 811.

### The rehearsal

Six servers and 594 mounts at 15,625 calls/s. A call cost the mount 1,149 us with `names`, 1,076 with `off` and 979 with `full`, and the machine about 100 context switches. So 99 mounts need over four cores.
It also found that [a first launch ignored its prefetch](slow-network-launch.md).

### Loading

`bench fill` ran on the servers' machines, with 72,000 sessions. The first 14.4 million files, a tenth with 2 KiB and a hundredth with 80 KiB, took 28 s. The empty rest took 1,615 s, or 548,000 per second.
`reelfs du` then counted 900,000,432 files. The one sampled store had 6.0 GiB. Its log had 0.8 GiB. No call failed, and no shard lacked a replica whenever that was checked. A restart of all nodes was healthy after about 10 s.

### Where the time goes

Times are p50 / p99 in ms. The limit of a call is its fewest round trips, at a sixth of the echo chain each; a commit takes two, the client's and the leader's.

| | Limit | Before: 3005b7f4, 60 s | After: d25d01bf, 600 s with three faults |
|---|---|---|---|
| Calls/s, of 250,000 offered | | 252,788 | 250,329 |
| Errors and wrong answers | | 0 | 0; 599,685 publishes, and every remaining frame read back |
| Echo chain | | 21 / 178 | 20 / 129 |
| A publish's calls | 20 / 129 | 84 / 582 | 69 / 438 |
| Its create, write and rename, p50 | 7 each | 36, 13, 32 | 19, 14, 33 |
| A publish from when it was due | 20 / 129 | 109 / 20,972 | 93 / 16,515 |
| A create in the hot directory, from when it was due, p50 | 7 | 34 | 37 |
| An `unlink` | 7 | 43 / 242 | 48 / 238 |
| A `stat` in a new directory, and in a known one, p50 | 3, 0 | 39, 4.3 | 28, 2.8 |
| A move | 13 | 182 / 1,180 | 195 / 999 |
| Longest stall | | 3,480 | 8,272; the median second had 736 |
| Mount CPU per call, us | | 1,160 | 927 |

**The rate is met. The publish p99 is 3.4 times the echo chain's for its calls, and 128 times from when it was due; the floor is 2.**
In the first and the last minute, those were 391 and 373 ms, and 17.2 and 6.2 s.

The load is open, so machines do not finish phases. Instead these are the client machines in the order of their own publish p99 from when it was due:

| Machine | Before: p99 in s, and cores lost to the host | After |
|---|---|---|
| The best | 1.0, 0.9 | 6.2, 0.0 |
| Half | 5.7, 0.7 | 8.4, 0.6 |
| 90% | 13.9, 0.7 | 12.6, 1.2 |
| The last | 42.1, 2.8 | 110.9, 3.5 |

Cores of 8, as the median machine / the 90th percentile, from `/proc` every 5 s:

| | Servers before | Servers after | Clients before | Clients after |
|---|---|---|---|---|
| Computing, with the kernel | 3.2 / 3.7 | 4.3 / 4.9 | 4.4 / 4.9 | 3.6 / 4.0 |
| Of that, the lanes or the mounts | 1.05 / 1.20 | 0.98 / 1.11 | 3.1 / 3.5 | 2.4 / 2.7 |
| Of that, compaction | 0.08 / 0.51 | 1.41 / 1.72 | | |
| Of that, sending: the tunnel's process | 0.59 / 0.63 | 0.57 / 0.61 | 0.24 / 0.27 | 0.25 / 0.27 |
| Idle with a disk request outstanding | 0.13 / 0.15 | 0.15 / 0.17 | 0 | 0 |
| Lost to the host | 0.60 / 2.16 | 0.49 / 1.15 | 0.58 / 2.08 | 0.70 / 1.57 |
| Idle, waiting for the network or for load | 4.0 / 4.3 | 3.0 / 3.3 | 3.0 / 3.6 | 3.7 / 4.2 |
| The lanes' wait for a core | 0.23 / 0.27 | 0.34 / 0.40 | | |
| Context switches per call | | | 110 | 71 |

The first line adds the percentiles of user and system time. Servers received 81,000 and 74,000 leased lookups per second, of which the 41,000 deletions need one each.

**Why the last were last.** No machine was busy; workers waited for their own earlier calls. A worker is serial, and its 4.2 creates and 4.2 deletions per second take about a third of its time at the median.
So a threefold slowdown of its machine, its gateway or one partition of the hot directory builds a backlog. The last machines had lost three cores to their hosts. But in the second run even the best had a p99 of 6 s,
much of it from 16 s without a fault, from second 370, with stalls of up to 8.3 s. Three servers reported loop lags of 0.5 to 1 s then and were demoted. That episode is **not traced**; it began 12 s after the rack's demotions had ended.

### Faults

| Fault | Longest stall in the next 10 s, ms | Fewest calls in one second |
|---|---|---|
| A killed node, restarted after 5 s | 1,061 | 235,000 |
| A rack of eight, cut off for 8 s | 2,351 | 155,000 |
| A power loss, with the log on the disk that drops unsynced writes; restarted after 5 s | 1,258 | 241,000 |

The floor of 1 s is **missed**. Only the rack stands out from the other seconds, a tenth of which had a stall above 1,395 ms.

### Render tasks beside it

Three mounts on one more machine ran `task --headline` for 40 s at a time, against the servers of d25d01bf. Medians in s:

| Mounts | First task | Later tasks |
|---|---|---|
| d25d01bf | 27.8 | 6.4 |
| 3005b7f4 | 23.1 | 7.1 |
| d25d01bf | 28.0 | 3.8 |

Beside the first run, 3005b7f4 took 35.1 and 11.7 s. Beside only `fsck`, the first task took 12.2 s, and 10.7 s with 3005b7f4. **The faster first launch of the loopback with a delay did not show here.** Its phases have the proportions of a launch without a prefetch.
A guess, not tested: a path walk takes milliseconds on these machines, which counts as think time, so no burst begins.

### The limits

Library sessions on 20 of the servers' machines, with 3005b7f4, for 50 s. Three nodes were killed 9 s apart and restarted after 4 s; the first was the gateway of the 3,000 sessions of `storm`.

| Offered together | Served per second | Longest stall, s |
|---|---|---|
| 40,000 creates/s in one directory, deleted after 10 s; 2,000 moves/s; 3,000 storm operations/s | 40,029; 1,964; 2,993 | 0.8; 2.2; 3.1 |
| Eight times those rates, with 64,000 creating and 12,000 moving sessions | 135,673; 15,619; 3,373 | 60; 15; 12 |
| The same without the storm | 146,295; 15,643 | 46; 11 |
| Only the creates and deletions, without faults, for 35 s | 320,000 for 22 s, then 100,000 to 210,000 | 10 |

No answer was wrong and no call failed. The terms of 384 shards rose by 109 and 251 in the first two runs.

**The creates collapse from about 320,000 per second plus as many deletions, and their backlog outlasted the load by over 30 s.** The first guess, that the storm's gateway starved a partition, was wrong.
In the last run, compaction took two to three cores on the sampled nodes. Leaders left a node whose machine also generated load, for two others that did. Why the backlog drains at only about 1,000 calls/s is unknown, and no script shows it on one machine.

### `fsck`

It was **clean**, and took 550 s for 917,948,102 inodes, 1,925 replicas and 145,202 chunks. Render tasks ran beside its first minutes, and left 44,063 suspects.

| Phase | The tree | The suspects | Blocks | Usage | Replicas | File data |
|---|---|---|---|---|---|---|
| Seconds | 199 | 197 | 28 | 86 | 36 | 4 |

The first pass over the tree read about 22 million rows per second, against 1.17 million in the first run. The goal of 5 minutes is missed.

### What stands in the way

| Part | Measurement | What would remove it |
|---|---|---|
| Serial round trips | An `unlink` and a `rename` each take twice a commit's time or more, because the kernel looks the name up first. A create goes through the gateway. | [The writer's lease](../design/writer-lease.md) |
| One request per private directory and walk | 71 context switches and 927 us per call | [Caching inside private trees](../design/kernel-cache.md), which the accepted deviation does not allow |
| Compaction after ten minutes of deletions | 1.4 cores and 72 MiB/s per node. The lanes wait half as long again for a core. The creates and deletions at the limits preceded this run. | [Fewer rewrites for tombstones](tombstone-compactions.md) |
| The hosts | A tenth of the machines lost over 1.1 cores; the echo chain's p99 is 6.5 times its median | Other machines |
