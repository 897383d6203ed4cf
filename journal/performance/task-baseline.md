# 0862b8d and the peers on `task`, and `farm` as a studio runs it

[The design](../design/task-workload.md) describes the workload.

## Method

A virtual machine with 32 cores of an AMD EPYC that ran nothing else, on a shared host. Three servers and all mounts were 0862b8d from `make build`;
the load generator was 17bc4235 (`REELFS_EXECUTABLE`). Each run had a new cluster and 15 s of load, or 2 s on ext4. reelfs and the peers alternated in three rounds.

**The host starved the third round**: during its reelfs runs, the virtual CPUs waited for 2,209 s, against 13 and 220 s in the others; during the peers', for 181 s against 5 and 12.
Its figures are listed last, and ratios use the first two rounds. No finished run had a violation or an error.

```sh
scripts/benchmark task --headline --duration 15 [OPTION...]
scripts/peers/benchmark PEER task --ordinary-users --duration 15 [OPTION...]
scripts/benchmark farm --sessions 594 --rate 15625 --warm-up 5 --duration 15 [OPTION...]
```

## `task`

Times are in ms, one for each round. A run had 7 to 79 tasks, except on ext4, so its p99 is its maximum.

| | 0862b8d | MooseFS | GlusterFS | ext4 |
|---|---|---|---|---|
| p50 on seven mounts | 2,884; 2,884; 27,525 | 1,458; 1,393; 3,342 | 3,113; 3,047; 5,636 | 20; 17; 28 |
| p99 | 4,106; 4,278; 28,231 | 1,603; 1,504; 4,108 | 3,684; 3,555; 5,780 | 38; 35; 82 |
| First tasks, p50 | 3,834; 4,030; 27,525 | 1,524; 1,425; 3,539 | 3,670; 3,539; 5,636 | 44; 40; 51 |
| `launch` | 2,753; 2,720; 26,477 | 1,376; 1,311; 3,178 | 2,982; 2,916; 5,243 | 18; 16; 26 |
| `tile_reads` | 45; 42; 287 | 36; 36; 74 | 52; 53; 110 | 0.4; 0.3; 0.6 |
| `log` | 36; 33; 307 | 13; 13; 29 | 13; 13; 26 | 0.1; 0.1; 0.2 |
| `frames` | 59; 58; 328 | 31; 30; 61 | 63; 59; 119 | 1.2; 1.2; 1.7 |
| Mount CPU per call, us | 1,133; 1,123 | 201; 193; 335 | 408; 409; 722 | |
| Server CPU per task | 771; 763 | 229; 211; 396 | 2,117; 2,116; 3,418 | |
| p50 with `--release-rate 1 --move-rate 10` | 3,506; 3,539; 14,418 | 1,393; 1,491; 2,294 | 3,015; 3,146; 5,636 | 21; 18; 30 |
| Server CPU per task in that run | 1,690; 1,650; 11,790 | 218; 234; 381 | 2,239; 2,209; 3,647 | |
| Stale tasks in that run | 0 of 80 | 0 of 195 | 0 of 91 | 0 of 1,851 |
| p50 of 16 at once on one mount | 18,088; 18,857; 31,195 | 4,522 | 8,258 | 47 |
| p50 after 60 s of idleness, one run | 3,015 | 1,393 | | |

- 0862b8d takes 2.0 times as long as MooseFS, 2.4 times beside releases and moves, and 4 times with 16 tasks on a mount. Its launch is 95% of the task.
- Releases and moves cost it 22%, and double its servers' CPU time. They cost the peers nothing measurable.
- No peer had a stale task. An earlier prototype of this workload had 3 to 9% on MooseFS and GlusterFS, and times about 30% lower. Its source was not available, so the difference is unexplained.
  The workload [missed cached directory times](../reviews/upgrade-daemon-and-task.md), and has since been corrected.
- CPU figures divide by the tasks that finished within the 15 s, so with tasks of 3 s they are up to a quarter too high.
- **CephFS has no figure.** Its cluster started in each round, but no report came within a limit of 240 s; the step that was slow is unknown. On a busy machine,
  a trial with two workers finished and passed, with first tasks of 8.8 s.

## `farm`

594 workers and 100 artists' mounts, at 15,625 calls/s. **0862b8d did not keep up on this machine**, so the waits measure a backlog, and the CPU times are the useful figures.
An earlier run on another machine had a publish p99 of 41 ms at 890 us of mount CPU per call.

| Options | Publish p99, ms | Unissued calls | Mount CPU per call, us | Server CPU per call, us |
|---|---|---|---|---|
| None | 3,506; 6,226; 18,612 | 0; 33,338; 250,453 | 957; 1,011; 2,489 | 275; 298; 970 |
| `--headline` | 7,471; 8,651; 19,923 | 53,366; 59,996; 260,291 | 1,379; 1,374; 3,575 | 402; 399; 1,470 |
| Also `--frame-interval 70 --delete-after 10 --warm-up 70 --duration 30`, one run | 47,100 | 632,876 | 1,734 | 580 |

A studio's conditions cost about 40% more CPU per call. A baseline of latencies needs a lower rate.

With 30 workers on a busy machine, the load generator of 0862b8d and the new one were equal: 631 to 674 against 618 to 655 us of their own CPU per call, and a p50 of 2.6 to 2.8
against 2.6 to 2.7 ms, in three alternating runs. They were not compared with 594.

## The requests of one publish

`hot-publish --sessions 1 --frame-size 16KiB --count-requests` on three nodes, one run each, without renewals and other background requests. Each cell has the
mean of a closed loop, and then one publish after 70 s of idleness.

| Options | From the mount | Of those, lookups | `shard_` requests | Of those, `shard_read_inodes` |
|---|---|---|---|---|
| `--protocol mount` | 4; 4 | 1; 1 | 5; 5 | 0; 0 |
| `--truncate` | 5; 5 | 2; 2 | 6; 6 | 0; 0 |
| `--ordinary-users` | 4; 6 | 1; 3 | 5; 8 | 0; 0 |
| `--export` | 4; 4 | 1; 1 | 32; 32 | 27; 27 |
| `--headline` | 5; 7 | 2; 4 | 42; 45 | 36; 37 |

Below an export, each of the lookups, the create and the rename costs nine more reads. The counters do not show which of them are serial.
