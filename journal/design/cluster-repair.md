# Chunk groups by disk, and repair by the whole cluster

## Problem

A node had one disk and 24 chunk groups, so a disk of 20 TB was rebuilt on at most 24 others, at the 8 to 11 MiB/s that each took
under load: about 20 hours. The balancer of shards also moved the groups. It appended the new member, one at a time, which an encoded
group cannot use. The controller planned every group, and compared every moving one on all members, each second. Each map change made
every disk compare all of its groups.

## Decisions

Options without a figure were compared by reasoning only.

| Question | Chosen | Rejected |
|---|---|---|
| Where the queue is | The priority is a function of the map. The controller starts moves in that order, and each disk sorts its own groups by it. | A queue of tasks at the controller: more state to lose, and a call for each preemption. |
| The unit of urgency | The group | The stripe. One that was acknowledged with 10 fragments has fewer survivors than its group, but only until its members next compare. |
| A fragment's key | It includes the index | The chunk id alone. A stale fragment of another index would have counted as present, and 12 nodes with one disk each could never drain one. |
| Who copies | The successor pulls. The former member waits for the end of the handover. | Both at once, as before. They use the same order, so they race for each chunk, and a machine that returned could not simply take its groups back. |
| Fragments per rack, with six racks | Up to three | Exactly two. A lost disk could then be rebuilt only on seven machines, at 3 GB/s each for two hours. |
| 4+2 | From seven machines | From six. Any drain would leave stripes that do not survive two machines. |
| Yielding on hard disks | One repair read at a time per source disk | The pauses of [the metadata disk](chunk-repair.md#the-repair-throttle). In a farm every disk always has client writes, which gives about 5 MB/s per receiver, or 12 hours. |
| Choosing members | The fewest shared groups with any other member | The lowest load only. The groups shared with a lost disk would be Poisson distributed around 1.8, with about 7 on the busiest source, or 4 hours. The test allows 4. |

The limit on repair reads, alone, in the small simulation (18 machines, 36 disks): a client's read had a p99 of 49 ms with it and
324 to 446 ms without. The first version of that test compared medians, and failed: the median is *lower* without the limit, 14 ms
against 20.

## Results

48 machines, 576 disks. The runs differ in the commit, and are in order.

| Run | Disk, hours | Machine, hours | Both beside 18 GB/s of reads |
|---|---|---|---|
| Two moves per disk | 1.93 | 18.8 | |
| Up to 32 small moves per disk | 1.93 | 20.2 | |
| Two data lanes | 1.93 | 20.2 | 3.67, 33.5 |
| Sources chosen by latency instead of outstanding reads. Not kept. | 1.96 | | 3.92, 34.6 |
| Sources chosen by latency times outstanding reads. **Kept.** | 1.66 | 19.1 | 3.29, 32.4 |

In the first rebuilds of a disk, the mean disk was busy for 61% of the time, and the busiest for 97%. A receiver picked its eight sources
by its own outstanding reads, so it hardly saw the load that others caused. Latency alone gained nothing; the guess is that all reads
of a window then go to the same disks. With the product, the mean is 71%. The clients' reads take 42% of every disk's time.
The simulated groups are small, so all moves start at once. Full ones would start two per disk, as in the first run.

## What failed

- **Two moves per disk, whatever their size.** A new cluster with one data disk per node was degraded for about 20 s, while its empty
  groups left the metadata disks, and a rebuild of 96 MiB on 12 local nodes was not finished after 12 s. The limit now counts bytes.
- **All repair on one lane.** The simulation has no processors, so only the separate machines showed 5 ms of lane time per MiB, and a
  local run 1.6 ms. The hours above need 470 to 540 MiB/s per machine. A disk's repair traffic now goes to one of the data lanes. The gain was not
  measured, and the default is still one data lane.
- **A wrong guess:** applying a map update seemed to take 17 ms. That was in the test program, on an overloaded machine.
  An optimized program took 0.9 ms of processor time.

## Not done

Reads are not sequential. A segment mixes the chunks of 120 groups, so even in the order of the source's offsets each chunk needs a seek,
and the eight sources have different orders. One segment per group would need 120 open segments and give up batched writes. A fragment of
1 MiB is read at 42% of the disk's sequential rate.

Copies on data disks have 24 groups per disk, to keep the map small. On 24 separate machines their rebuild reached a quarter of what the disks
allow. That matters for clusters below seven machines, which have no stripes.
