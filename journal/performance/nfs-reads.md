# The farm over NFS: what Linux sends, and what it can reach

## Problem

With Linux's default options a moved shot stayed at its old path. The load generator could not show that, or the cost of avoiding it: it used
file handles and had no cache.

## What Linux 6.1 sends

From `/proc/self/mountstats`, for a path of five components. The first use of a path takes 5 ACCESS and 5 LOOKUP under every option.

| | Defaults | `actimeo=1`, after 1 s | `lookupcache=none` | `acdirmin=0,acdirmax=0` |
|---|---|---|---|---|
| Repeated `stat` | Nothing | 6 GETATTR | 5 LOOKUP | 10 GETATTR |
| Create, beside OPEN and CLOSE | Nothing | | 4 LOOKUP | 9 GETATTR |
| Publish, beside OPEN, WRITE, CLOSE and RENAME | Nothing | | 13 LOOKUP | 28 GETATTR |

Only the last two ask for every component, and `lookupcache=none` is the cheaper. In a directory that others change too, each create also costs an ACCESS.
`nfs_client::KernelCache` follows these rules. Its first version differed from the kernel in one request: a GETATTR per open at `actimeo=0`.

Delegations were not tried. Linux 6.1 has none for directories, and a change would wait for a dead holder's lease.

## Roofline

A test server sends at most about 26,000 packets/s. The target is 5,200 calls/s per server, so a call may cost it 5 packets. A worker makes
26.3 calls/s in series, so a call may take 38 ms, or 13 round trips of 3 ms. The reply counts are those of the first server in the runs below.

| Options | Replies per `farm` call | Limit from replies alone, calls/s per server |
|---|---|---|
| `lookupcache=none` | 15 | 1,700 |
| `actimeo=1` | 5.7, at a third of the target; fewer at higher rates | 4,500 |
| Defaults | 1.2, while caches still fill | 22,000 |

**No server can reach the target with `lookupcache=none` on these machines.** A warm publish is about 19 network round trips in series, and the
p99 of six was 38 to 55 ms, so 150 ms is at the limit too. `lookupcache=none` adds three walks.

## Reads from the lease broker

A lookup of a directory took two shard reads, each with a ReadIndex round. An earlier cache was [removed](nfs-benchmarks.md#why-it-is-off-by-default) because it
depended on a clock. Now a read takes the broker's value and then waits for a confirmation of the broker's registration. Any change that was acknowledged
before has either recalled the key, so that the value is gone, or fenced the broker, so that the confirmation fails.

`render --sessions 128` with `lookupcache=none` on one busy machine, one run each:

| | Tasks/s | Packets per task | Server CPU per task, ms |
|---|---|---|---|
| Shard reads | 26 | 13,300 | 411 |
| Each lane's own broker (543539a) | 32 | 9,900 | 293 |
| **The broker of lane 0 for the whole node** | 56 | 6,100 | 212 |

The guess that a lane has enough concurrent reads to share a confirmation was wrong. One broker per node also means fewer recalls, and one request per node for
the attributes of the hot directory. The price is that one core bounds the NFS reads of a node.

With the confirmation removed, 120 seeds of the `lease` workload under partitions found no violation, so a scripted test covers it instead. 300 seeds with
`--nfs-probability 1` passed with each variant.

## Six servers

8 cores each, 1,188 clients on six machines, `--directory-count 256`. One run each; the two builds ran at the same time on different machines. "After"
also has the overlaps of the next section, which were not measured apart.

| Load | Calls/s before | After | Publish p99 before, ms | After |
|---|---|---|---|---|
| `farm`, `lookupcache=none`, closed loop | 2,743 | 6,282 | 2,015 | 1,147 |
| `farm`, `actimeo=1`, closed loop | 6,584, with 149% steal on the first server | 10,124 | 1,196 | 795 |
| `farm`, defaults, 31,250/s offered | 24,020 | 30,966 | 22,807 | 20,709 |
| `farm`, defaults, 12,000/s offered | 11,933 | 12,012 | 795 | 811 |
| `peak`, 31,250/s offered | 31,266 | 31,322 | 233 | 184 |

With defaults, the empty caches of the first 32 s left a backlog of 20 s, which the next 12 s did not reduce. The calls of a publish alone had a p99 of 836 ms. At
12,000/s the tail is in the create, which includes a worker's first walk to its shot. After a closed loop of 60 s with `--directory-count 1024`, the limit was 35,670/s,
and the publish p99 655 ms, of which 565 in that first step. In `peak`, the p99 of all
calls fell from 205 to 96 ms.

A confirmation took 7 to 13 ms, and a read waits for 1.5 of them. Not tried: overlapping confirmations, and a registry shard that the broker's own node leads.

## The other costs

| Cost | Outcome |
|---|---|
| One request per operation | LOOKUP and its GETATTR share a confirmation. CLOSE starts together with its GETATTR. |
| The check of a state id | READ overlaps it. It remains, because any node may have closed the state. WRITE must wait for it. |
| Two commits per reading open | Kept. Clients do not reclaim, so an open that only one node knows would lose its hold on a removed file with that node. An early reply to CLOSE saves no work, and a failover would leak the open. |
| 16 home shards | A new cluster has one per node, up to 64. Not measured: it changes nothing on six servers. |
| A new leader scans all opens | Kept. With 20 open files per client, a home shard has 4,000 rows. |

## Against NFS-Ganesha

`render --sessions 128 --warm-up 2 --duration 6` on three local nodes, alternately, at load averages of 20 to 90. The noise exceeds most differences.

| `--nfs-options` | reelfs, tasks/s | NFS-Ganesha | Ratio of medians |
|---|---|---|---|
| `lookupcache=none`, where a task takes much of the run | 82; 66; 15 | 20; 19; 13 | 3.5 |
| `defaults` | 302; 172; 44 | 256; 248; 130 | 0.7 |
| `handles` | 91; 256; 100 | 136; 175; 90 | 0.7 |
| `handles`, a second round | 39; 100; 156, and 84; 43; 144 before this work | 96; 125; 192 | 0.8, and 0.7 before |

`tar x` of 319 entries in a guest, on the busy machine: 5.2, 3.8 and 2.8 s against 1.5, 3.4 and 2.4 s on NFS-Ganesha, and with `lookupcache=none`
7.3, 6.0 and 6.0 s against 2.9, 2.9 and 1.7 s. Before this work it took 5.2, 4.2 and 3.4 s, and 5.2, 6.2 and 5.2 s. A single client shares no confirmation,
and no key covers a directory that is being filled.
