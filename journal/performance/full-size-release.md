# The release candidate at the studio's size

**Question.** Does the release candidate still run `farm` at 250,000 calls/s, with render tasks beside it, on 48 nodes with 900 million files and 9,504 real mounts,
through the failure of a node, a rack and a node's power, with every frame verified and a clean `fsck`? What have the fixes since [the run of d25d01bf](full-size.md#the-second-run) cost,
and why do 1% of the publishes start so late? One machine holds at most 700 mounts and about a tenth of those files, so only many machines can answer that.

**Answer.** It served 247,936 calls/s for ten minutes without an error or a wrong answer, and `fsck` was clean. **Its latencies were worse than those of d25d01bf:** 1% of the publishes started over 140 s late, and one call stalled for 20 s.
The late ones belong to workers whose gateway or machine lacked CPU time. The only large cost of the fixes that could be isolated is 20 ms per publish.

## Method

Commit a2f82ce0, preset `release` without link-time optimization, default options. The machines and the command are those of [the second run](full-size.md#the-second-run): 48 servers in six racks and 96 client machines, all virtual, with 8 cores, Linux 7.3 and user-space tunnels,
and `farm --headline --rate 250000 --delete-after 20 --warm-up 40`. **Every figure is one run, on other hosts than the earlier one.** Everything together used 627 core-hours.

- The load generator was patched to log each worker's time per kind of call. Servers and mounts were unchanged. A mount's gateway is the peer to which it sent the most segments in 10 s.
- The hosts were noisier: the echo chain's p99 was twice as long, and 5 servers and 12 client machines lost over two cores on average.
- About 12 GiB of the metadata disks' 252 were available, so `status` called many nearly full. A few copies moved during the run.
- The limits ran after `farm`, not before it.

## Loading

| Step | d25d01bf's run | Now |
|---|---|---|
| 14.4 million files, a tenth with 2 KiB and a hundredth with 80 KiB | 28 s | 32 s |
| The empty rest | 1,615 s | 1,585 s; 90% of all files existed after 1,353 s, and 99% after 1,518 |

No call failed, and `du` counted exactly 900,000,000 files. In the first 13 minutes the median server computed with 4.7 cores, 1.6 of them in the lanes, and left 2.8 idle. All nodes were then killed and restarted, which ends demotions.

## Where the time goes

Times are p50 / p99 in ms. The limit of a call is its fewest round trips, at a sixth of the echo chain each.

| | Limit | d25d01bf | a2f82ce0 |
|---|---|---|---|
| Calls/s, of 250,000 offered | | 250,329 | 247,936; 1.2% had not started at the end |
| Errors and wrong answers | | 0 | 0; 595,442 publishes, and every remaining frame read back |
| Echo chain | | 20 / 129 | 24 / 262 |
| A publish's calls | 24 / 262 | 69 / 438 | 114 / 901 |
| Its create, write and rename, p50 | 8 each | 19, 14, 33 | 49, 18, 42 |
| A publish from when it was due | 24 / 262 | 93 / 16,515 | 393 / 140,509 |
| The same p99 in the first and the last minute | | 17,200; 6,200 | 76,021; 28,641 |
| A create in the hot directory, from when it was due, p50 | 8 | 37 | 213 |
| An `unlink` | 8 | 48 / 238 | 67 / 492 |
| A `stat` in a new directory, and in a known one, from when it was due, p50 | 4, 0 | 28, 2.8 | 193, 164 |
| A move | 16 | 195 / 999 | 360 / 7,471 |
| Longest stall, and that of the median second | | 8,272; 736 | 20,486; 1,461 |
| Mount CPU per call, us | | 927 | 965 |
| Context switches of a client machine per call | | 71 | 72 |

The p99 of a publish's calls is 3.4 times the echo chain's, as before. From when it was due, it is 536 times, against 128; the floor is 2.

The load is open, so machines do not finish phases. These are the client machines in the order of their own publish p99 from when it was due:

| Machine | d25d01bf: p99 in s, and cores lost to the host | a2f82ce0 |
|---|---|---|
| The best | 6.2, 0.0 | 30, 0.4 |
| Half | 8.4, 0.6 | 107, 0.3 |
| 90% | 12.6, 1.2 | 156, 0.1 |
| The last | 110.9, 3.5 | 310, 4.6 |

Cores of 8, as the median machine / the 90th percentile:

| | Servers, d25d01bf | Servers now | Clients, d25d01bf | Clients now |
|---|---|---|---|---|
| Computing, with the kernel | 4.3 / 4.9 | 4.5 / 4.9 | 3.6 / 4.0 | 3.6 / 4.1 |
| Of that, the lanes or the mounts | 0.98 / 1.11 | 1.00 / 1.12 | 2.4 / 2.7 | 2.5 / 2.8 |
| Of that, compaction | 1.41 / 1.72 | 1.69 / 1.94 | | |
| Of that, sending: the tunnel's process | 0.57 / 0.61 | 0.59 / 0.64 | 0.25 / 0.27 | 0.26 / 0.29 |
| Idle with a disk request outstanding | 0.15 / 0.17 | 0.14 / 0.17 | 0 | 0 |
| Lost to the host | 0.49 / 1.15 | 0.52 / 2.06 | 0.70 / 1.57 | 0.56 / 2.29 |
| Idle, waiting for the network or for load | 3.0 / 3.3 | 2.6 / 3.1 | 3.7 / 4.2 | 3.7 / 4.2 |
| The lanes' wait for a core | 0.34 / 0.40 | 0.35 / 0.42 | | |

## Why the last were last

A late publish waits behind the earlier calls of its own worker, which is serial. The start delay was 0.16 s at the median, 21 s at 90% and 140 s at 99%.

**The average worker was inside a call for 71% of the time.** Deletions, which are in addition to the 250,000 calls/s, took 41 points of that, creates 20, `stat` 8 and publishes 2.
So a worker whose calls are 1.4 times slower than the average never catches up. The earlier estimate of a third used medians; the mean `unlink` took 98 ms.

| Lost two cores or more to its host | Share of the publishes | Mean `unlink`, ms | Time inside calls | Start delay, p50 / p99 in s | Share of the latest 1% |
|---|---|---|---|---|---|
| Neither | 75% | 88 | 64% | 0.07 / 32 | 0.1% |
| The worker's machine | 14% | 109 | 86% | 1.8 / 186 | 32% |
| Its gateway | 9% | 158 | 94% | 13 / 175 | 41% |
| Both | 2% | 182 | 98% | 51 / 246 | 27% |

The third and fourth columns classify each 10 s of a worker; the others use the mean loss since the start. The latest 1% came from 318 of the 9,504 workers.

**Mounts stay on a slow gateway.** One server lost 3.8 cores, but was demoted only at second 409, because demotion needs loop lags of four times the peers' upper quartile. Its 203 mounts, about two on each client machine, had 55% of the latest 1%.
That is why even the median machine has a long p99. It also led a partition of the hot directory, whose calls took about five times the median partition's time.
The controller's list of slow nodes was full when the run began, and it moves only leaderships: a listed server that lost 2.1 cores kept its 200 mounts throughout.

## Stalls

| Fault | Longest stall in the next 10 s, ms: d25d01bf, now | Fewest calls in one second |
|---|---|---|
| A killed node, restarted after 5 s | 1,061; 2,127 | 235,000; 213,000 |
| A rack of eight, cut off for 8 s | 2,351; 4,132 | 155,000; 103,000 |
| A power loss, with only the log and the chunks on the disk that drops unsynced writes; restarted after 5 s | 1,258; 1,567 | 241,000; 255,000 |

The floor of 1 s is **missed**. A tenth of all seconds had a stall above 4,168 ms. The node that lost its power had been demoted until 3 s before, so that fault was probably milder than the earlier one.

**The stall of 20 s had no injected fault.**

1. At second 564 one node's disk became `slow`, and 1.5 s later another node was demoted. Both passed their shards on.
2. Three partitions of the hot directory went to a lane that already led two. It was then 97% busy, on a machine that lost 0.1 cores. A resigning leader chooses its successor by the followers' logs, not by their load.
3. That node received up to 8,788 reads of an entry per second for 2,694 removals, or 3.3 each, against 1.06 before. Gateways failed up to 420 lookups per second.
4. For 23 s the cluster served 95,000 to 200,000 calls/s, and 985 `unlink` calls on four of those partitions took over 4 s. It ended after the disk had recovered and its node had taken two partitions back.

By reading, the copies are hedges. A client hedges at most four calls per node, but a mount has one call in flight, so each of 9,504 mounts may send it through three gateways to the same lane.
It was seen once, and no script shows it. The untraced stall of d25d01bf also came with demotions.

Publishes and deletions, mostly in the most popular shots, stalled for up to 13.7 s in the first 30 s, and for 8.4 s around second 225. That is **not traced**.

## What the fixes cost

The two runs differ in their hosts, so a second run of 60 s, without faults, compared the mounts at the same time. Half of the client machines had each build, and the servers had a2f82ce0.
It served 247,333 calls/s without an error, with an echo chain of 19 / 211 and a longest stall of 2,149 ms. These are the machines that lost less than one core:

| | Mounts of d25d01bf, 36 machines | Mounts of a2f82ce0, 34 machines |
|---|---|---|
| Cores lost, median | 0.18 | 0.32 |
| A publish's calls | 62 / 661 | 84 / 785 |
| Its create, write and rename, p50 | 17, 13, 30 | 37, 13, 31 |
| A publish from when it was due | 95 / 20,156 | 125 / 19,119 |
| Mean create in the hot directory, and `unlink` | 30.3, 59.8 | 30.6, 60.3 |
| Mount CPU per call, us, on the median machine | 881 | 921 |

The create's 20 ms match the [removed shortcut](assumed-miss.md), which was unsafe. **The servers were not compared on the same machines.** Their lanes used as much CPU time as before, and compaction a fifth more.

Three mounts on one more machine ran `task --headline`, without an error or a stale answer. Medians in s:

| Beside | d25d01bf: first task; later tasks | a2f82ce0 |
|---|---|---|
| The long run, one build after the other, for 40 s | 36; 3.0 | 47; none started in time |
| The short run, both at once for 110 s, of which the first 24, with the first tasks, had no load | 2.8; 2.4 | 3.1; 2.8 |

The earlier run had first tasks of 28 s, and later ones of 3.8 and 6.4.

## The limits

Library sessions on 32 of the servers' machines, for 50 s. Three nodes were killed 9 s apart and restarted after 4 s; the first was the gateway of the 3,000 sessions of `storm`.
Unlike in the earlier run, `peak` ran too, and nine snapshots were requested, of which every third was deleted.

| Offered together | Served per second | Longest stall, s | Earlier, s |
|---|---|---|---|
| 40,000 creates/s in one directory, deleted after 10 s; 2,000 moves/s; 3,000 storm operations/s; `peak` at 250,000/s | 39,986; 1,961; 2,988; 188,910 | 0.9; 2.2; 1.0; 0.9 | 0.8; 2.2; 3.1 |
| Eight times the first three rates, with 64,000 creating and 12,000 moving sessions | 133,907; 9,818; 4,294; 85,195 | 44; 28; 8; 10 | 60; 15; 12 |

No answer was wrong and no call failed. There were 198 and 620 changes of leader. In the second run the loads started up to 24 s apart.

- In the first, a snapshot took 0.8 to 1.5 s. Each of the six that remained had every one of the 1,500 moving directories exactly once.
- In the second, two snapshots took 11 and 18 s, and one failed after its 20 s of attempts, because the root shard's leader did not answer.
- **The creates still collapse under that overload**, from 320,000 per second to between 38,000 and 91,000, after the deletions have begun. The 44 s exceed the [25 s that were measured after the fix](hot-directory-overload.md#fix), with less load beside them.

## `fsck`

It ran between those two runs, and was **clean**. It took 706 s for 913,308,176 inodes, 1,925 replicas and 145,494 chunks, with six snapshots, which a mount was reading.

| Seconds | The tree | The suspects | Blocks | Usage | Replicas | File data |
|---|---|---|---|---|---|---|
| d25d01bf | 199 | 197, for 44,063 | 28 | 86 | 36 | 4 |
| a2f82ce0 | 218 | 280, for 1,692 | 25 | 91 | 76 | 16 |

## What stands in the way

| Part | Measurement | What would remove it |
|---|---|---|
| Serial round trips of `unlink` | 41% of a worker's time | [The writer's lease](../design/writer-lease.md) |
| Mounts on slow gateways | 68% of the latest 1% | Send mounts away from the nodes on the slow list, and replace its entries by slower nodes |
| Hedges of single calls, and successors that are chosen without their load | A stall of 20 s | A gateway reports that a call is queued at its shard; leaders spread their shards over the followers |
| The hosts | 99.9% of the latest 1% had a gateway or machine that lost two cores | Other machines |
