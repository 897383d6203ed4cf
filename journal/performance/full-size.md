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
