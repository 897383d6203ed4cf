# The requests of a warm task

On an idle machine, where a FUSE request or a wakeup costs about 100 us, the p50 of `task --headline` rose from 405 ms (ed4e31df, `--kernel-cache-mode full`) to 500-580 ms.
The suspects were the ancestor check, uncached links, `WorkingSet`, the boost of large batches, `FilePrefetcher` and the loss of the bound root.

## Counts

`perf record` traced `fuse:fuse_request_send`, `raw_syscalls:sys_enter` and `sched:sched_switch` in the benchmark and its mounts. The figures are per task (73 `OPENDIR` requests), from 3 s of one run each, at a load of about 100.
System calls and switches include the callers, but not the servers. The daemon's `pread` calls are counted as reads of `/proc`. Requests include the fill thread's; the columns by opcode do not.

| Run | Build | Requests | `LOOKUP` | `GETATTR` | `GETXATTR` | Of the fill thread | `/proc` reads | System calls | Switches |
|---|---|---|---|---|---|---|---|---|---|
| Two mounts | ed4e31df | 3,664 | 1,575 | 737 | 404 | 229 | 1,155 | 22,770 | 7,382 |
| | Before a15e221e | 5,528 | 3,873 | 461 | 239 | 248 | 3,173 | 30,018 | 11,073 |
| | b3ea6ba4 | 3,177 | 1,541 | 461 | 231 | 237 | 857 | 19,168 | 6,365 |
| With `--release-rate 1 --move-rate 10` | ed4e31df | 5,129 | 1,757 | 1,272 | 883 | 477 | 2,584 | 31,231 | 10,651 |
| | b3ea6ba4 | 4,088 | 1,618 | 781 | 526 | 430 | 1,622 | 24,244 | 8,492 |
| 16 tasks on one mount | ed4e31df | 3,571 | 1,429 | 840 | 498 | 119 | 1,475 | 15,618 | 4,050 |
| | b3ea6ba4 | 3,383 | 1,614 | 582 | 320 | 138 | 1,038 | 15,920 | 4,027 |

The second run includes the requests of the releases and moves. The 16 tasks are in similar phases, so the edges of the window distort their rows by up to a third.

**Uncached links below private directories were the whole increase.** Each path through a package's link cost another lookup and a read of `/proc`. a15e221e caches those links again.
The ancestor check shares the lookup's `capget`, and the benchmark passes no `--source`, so it has the bound root.

## What remains

| Group | Requests | Why it stays |
|---|---|---|
| Lookups of missing names | about 1,300 | The kernel caches no negative entry. That needs a change of the protocol. |
| Lookups, `GETATTR` and `GETXATTR` of files and of the output path | about 850 | The kernel caches no name or attributes of a file. |
| `OPENDIR`, `READDIR`, `RELEASEDIR` | 292 | The kernel caches no listing. |
| `OPEN`, `FLUSH`, `RELEASE` | 241 | Any `close` can release a POSIX lock. |
| Fills | 237 | |
| `READ`, `WRITE` | 165 | |
| The ACL of a directory after the fill of its attributes | about 75 | The fill thread could read it, but the event loop would serve as many requests. Not built. |

The approximate rows are estimated from the sequence of one task's requests.

## A wrong guess: the boost suspends busy polling

During a boost, the fill thread shares the event loop's CPU. A yield to it of 500 us would count as contention, which suspends polling for 250 ms.
With that suspension removed and the mount at nice -15, none of 240 such yields fell into a boost, and a trace had only 16 of 68,667 yields in one.
A build that does not poll during a boost had a launch p50 of 48 and 52 ms, against 50 and 48 ms. It was not kept. These runs were on a busy machine.

That trace had 342 boosts, with a median of about 0.2 ms: a few deep paths, as after a listing, already have 24 names. Their cost on an idle machine is unmeasured.

## On an idle machine

`task` p50 in ms, three alternating rounds of b3ea6ba4 at -O1 with switches. No variant differs beyond the noise, so the pause of busy polling was not kept.

| Variant | Runs |
|---|---|
| As released | 377; 385; 401 |
| No busy polling during a pinned batch of fills | 447; 397; 389 |
| No pinned batches | 393; 397; 414 |
| Neither those nor `WorkingSet` | 406; 414; 414 |
