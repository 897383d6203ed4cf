# The rate of publishes and creates in one directory

**Problem.** On a busy machine, `posix:publish_frame:4` ran at 0.4 to 0.9 times the rate of MooseFS, against a floor of 2. That was the load, and no regression:
an idle machine gave 2,650/s, with 2,746 for release 0.4.0 and 1,372 for MooseFS. Both builds sent the same four requests per publish.

## Roofline

The kernel holds the directory's lock during a create and during a rename, so each of the eight mounts runs one at a time. A lone create takes 0.56 ms, and a lone publish 1.8.
The lock covers two commits, one lookup at the leader and eight FUSE requests. That is about 1.3 ms, or 6,100 publishes/s if concurrency cost nothing; the measured cycle is 3 ms.
In the mount's profile, the largest item is the seven reads of the caller's kernel stack, at 12%. The rest is probably wake-ups and the wait for the previous sync, which were not traced.

## Options

Three alternating rounds of 2 s on 32 idle cores. The last four rows include the second.

| Build | `create_shared`/s | `publish_frame:4`/s | Decision |
|---|---|---|---|
| Before | 5,178; 5,180; 6,004 | 2,234; 2,177; 2,515 | |
| Permissions are granted again right after a split | 6,186; 5,785; 6,309 | 2,606; 2,451; 2,541 | Kept |
| No split for the rate without 64 concurrent changes | 6,214; 5,981; 6,365 | 2,631; 2,686; 2,760 | Removed; see below |
| Raft holds no appends | 6,626; 6,493; 6,277 | 2,405; 2,720; 2,752 | Rejected: [packet-limited hosts](mount-connections.md) need that |
| The log's thread polls for 1 ms | 6,024; 6,196; 6,103 | 2,519; 2,599; 2,714 | Rejected: up to a core per node |
| The last three together | 5,822; 6,611; 6,428 | 2,572; 2,828; 2,614 | Their gains do not add up |

**The floor, about 2,750/s, is missed in these runs, by 5 to 11%.** The goal needs a [writer's lease](../design/writer-lease.md) and cheaper wake-ups.

**The grant after a split.** A split recalls the directory's permissions. Their key was then refused for up to 0.6 s, as after a `chmod`, which often has a successor.
Meanwhile each create cost three attribute reads and a lookup, and the rate halved. In one run, 1,662 of 11,845 creates paid that.

**Few writers.** Eight mounts reach 512 changes in 64 ms, but use less than half of a lane. After the split, twelve lanes each get too few requests to poll.
A backlog implies concurrency, so d9188453 counted the rate only with 16 changes in progress. Its own comparison ran on a noisy host and showed no gain:
`create_shared` was 2,664 to 5,114/s with it, and 796 to 5,890 without. It was removed.

## The log of a task

Its 40 appends and its create took 19 ms of a task's 490, which is the 0.5 ms of a lone commit each. An append is [durable when it returns](../../docs/pipelines.md#appends), so nothing was changed.
The four frames of 256 KiB took 30 ms.

## The usage count in `hot-publish`

Three clusters ran at the same time, so that they had the same noise: 500 sessions at 4,000 frames/s, on a machine with a load of 110. Server CPU time per frame, in µs:

| Build | Runs | Against the second row |
|---|---|---|
| With the count | 337; 444; 430; 439; 419 | +1.2 to +6.6%, 4.1% on average |
| The same binary, without `Tracker::derive_writes` | 321; 423; 425; 428; 393 | |
| Release 0.4.0 | 324; 434; 434; 423; 424 | |

The profile is flat: deriving the charges is 0.9%, and applying the additional row about 1%. One closed-loop run on idle cores gave 68,800 frames/s, against 72,900 for 0.4.0.
