# The kernel cache beside the peers, on a busy machine

0456e3e2 from `make build`, with `--kernel-cache-mode full` and three local nodes. reelfs and MooseFS alternated in three rounds.
**Other work kept the load average of the 32 cores at 37 to 133, and shared the disk**, so no figure here decides a floor. Each cell has one figure per round.

```sh
scripts/benchmark task --headline --duration 6 --mount-argument=--kernel-cache-mode=full [OPTION...]
scripts/peers/benchmark PEER task --ordinary-users --duration 6 [OPTION...]
scripts/benchmark posix:NAME,... --threads 64 --seconds 2
```

| | reelfs | MooseFS | GlusterFS | Speed against the best peer | Floor |
|---|---|---|---|---|---|
| Load average during the `task` and `posix` runs | 55 to 94; 89 to 100; 51 to 73 | 37 to 87; 88 to 105; 51 to 79 | 103; 133; 78 | | |
| `task` p50 on seven mounts, ms | 623; 377; 147 | 549; 590; 496 | | 0.9; 1.6; 3.4 | 2 |
| Beside releases and moves | 1,540; 590; 110 | 565; 512; 414 | | 0.4; 0.9; 3.8 | 2 |
| Stale tasks in that run | 0 of 405 | 90 of 260 | | | |
| `task` p99, first tasks included | 1,772; 1,189; 819 | 1,149; 810; 635 | | 0.6; 0.7; 0.8 | 1.2 |
| One task after 60 s of idleness | 268; 230; 274 | 415; 260; 217 | | 1.5; 1.1; 0.8 | 2 |
| p50 of 16 at once on one mount | 1,360; 696; 487 | 3,244; 1,556; 1,294 | | 2.4; 2.2; 2.7 | 2 |
| `posix:stat`, thousands per second | 179; 166; 312 | 83; 73; 161 | 15; 20; 48 | 2.2; 2.3; 1.9 | 2 |
| `posix:list_directory`, likewise | 55; 68; 171 | 554; 604; 729 | 152; 194; 176 | 0.10; 0.11; 0.23 | 0.5 |
| `posix:publish_frame:4`, per second | 1,064; 668; 2,125 | 1,840; 1,632; 2,320 | | 0.6; 0.4; 0.9 | 2 |
| `posix:create_shared` | 3,027; 1,291; 5,975 | 23,245; 22,181; 33,916 | | 0.13; 0.06; 0.18 | No loss against 0.4.0, which was not run |
| `tar x`, s | 16.0; 14.0; 18.4 | 22.1 | 15.8; 16.0; 12.4 | 1.0; 1.1; 0.7 | 1 |
| `cp -a`, s | 16.3; 17.5; 19.7 | 20.9 | 15.1; 16.9; 17.4 | 0.9; 1.0; 0.9 | 1 |
| `ls -lR`, cold, ms | 700; 374; 444 | 267 | 310; 316; 380 | 0.4; 0.7; 0.6 | 1 |

The last three rows and the idle task ran concurrently with the other rows, at a load of up to 110. MooseFS has one round of commands, because `scripts/time-commands` printed
nothing when its last check failed. A task beside busy cores has no row of its own, since all were. CephFS was not run.

## Where the time goes

Load costs reelfs more than MooseFS, because a task waits for 52 durable commits. At a load of 55, its 40 log lines took 157 ms against 5 on MooseFS, and its launch 290 against 462.

FUSE requests of one worker per task, from the tracepoints at a load of about 110. A slow request took more than 120 us.

| | First task: fast, slow, ms | Mean of 12 tasks, the first included |
|---|---|---|
| Lookups that find a name | 928, 113, 182 | 400, 15, 26 |
| Misses | 1,288, 38, 53 | 1,302, 15, 29 |
| Getattr | 1,325, 84, 128 | 846, 16, 38 |
| ACL reads | 967, 6, 13 | 526, 1, 6 |
| `opendir` and listings | 152, 67, 131 | 209, 6, 14 |
| Opens and reads | 95, 167, 94 | 79, 67, 32 |
| Writes | 72, 40, 128 | 71, 40, 95 |

- The first task, and so the p99, is about 500 serial round trips. [Fewer need a feature version](cold-launch.md#next).
- The slowest call of `posix:list_directory` took 1.1 to 1.3 s of the 2 s. The probable cause is the first `readdir`, which reads all 20,000 names, once for each thread.
  The directory was filled just before, so its key is refused at first. Afterwards an entry costs a lookup and a getattr, so `posix:stat` is this workload's limit.
