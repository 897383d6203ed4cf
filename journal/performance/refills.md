# Refills on a saturated machine, and the path of a publish

[The run at full size](full-size.md#the-next-limit) spent 22 FUSE replies and 1,440 us of mount CPU per call. Most of its "nine packets" were the fill thread's wakeups of the event loop.
All figures are from -O2 builds on a shared 32-core machine with a load of 40 to 140, and from `farm --headline --move-rate 6.7 --delete-after 5` at 26.3 calls/s per mount. That rate moves each of 128 shots as often as the studio does.

## What a call costs

The tracepoint `fuse_request_send` counts 12 requests and `schedstat` 22 context switches per call, against 27 and 29 in 0.4.0. Half of the requests are refills: about 70 lookups and 60 reads of an ACL every 0.9 s.
The rest are two per `stat`, eight or nine per create, six per deletion, and the walks that arrive in the 8 ms between the end of the timeouts and the refill.

The profile is flat. Fills were 31%, reads of `/proc` 10%, and the supervisor 3%. A request of a refill costs 10 to 20 us, and one of a caller about 50, because it finds the CPU's caches cold.

## Saturation was metastable

With 60 mounts and their callers on one core, each request waited 4 ms for the run queue. A refill then took 500 ms instead of 2, and ended when too little of the lease was left.
The walks that it had not reached cost three requests per component, which kept the core saturated. That reproduced the 22 replies.

Now a batch of 24 names or more runs with both threads on one CPU at nice -20, for at most 50 ms (`thread_pair_boost.h`). One run each, with 70 mounts on one core and 1,841 calls/s due, after a backlog from the warm-up:

| Priority of a batch | Calls/s | Mount CPU per call, us | `stat` p50, ms |
|---|---|---|---|
| Unchanged | 1,356 | 632 | 7,406 |
| `SCHED_FIFO` | 2,252 | 310 | 22 |
| Nice -20 | 2,321 | 270 | 4 |

Nice was chosen because it cannot starve a thread. It acts only within one scheduling group, and needs `CAP_SYS_NICE`.
In three later alternating runs, other processes took much of that core, and no build kept up. The first build served 523; 694; 525 calls/s and the last one 1,468; 1,266; 913.

With 16 mounts on all cores, the priority alone gained nothing (372 and 378 us), and the common CPU 11% (332 us). That was one simultaneous run.
A thread or a successor that started during a batch would inherit both settings, so those end the boost first.

## Each change

| Change | Its gain |
|---|---|
| No wakeup per fill. The next request, the end of the batch or a poll after 10 ms shows the return. | The fill thread: 51 to 40 us per call |
| Path keys without copies of attributes, and one check of each name per batch | `find_path_keys`: 3.5 to 2.1% of the samples. With the row above, 481 to 453 us. |
| The lease is renewed before the timeouts end, by twice the time of recent renewals | Not measured: a renewal on loopback is shorter than the 8 ms of rounding. Before, all walks were uncached during each renewal. |
| No stack read for the `unlink` of a caller without `CAP_SYS_ADMIN`, and no read of the suspend state for an unleased directory | Three of six stack reads per create and deletion. With the row below, 365 to 352 us. |
| The directories of the last four renames are refilled, with leases of the ancestors above their parents | A publish: 113 requests to 27, and a p50 of 8.4 to 6.7 ms in one run. It adds about 20 requests to each refill. |
| `MoveWatcher` finds a recalled name in the index of the node table | A `chmod` above 900 cached directories, in a `dev` build: 191; 252; 221 ms to 18; 119; 142 |

A worker's first publish is still uncached, and so is one just after a move of its shot. Those decide the p99, which did not change measurably.
`WorkingSet` at first took two deep paths for a launch, and added batches of 1,200 to 1,500 requests to `farm`. It now counts paths.

## Result

Three simultaneous runs of 18 mounts each, with the supervisor's time, in us per call:

| 0.4.0 | Before | After |
|---|---|---|
| 489; 520; 513 | 333; 357; 363 | 319; 345; 341 |

**Without saturation that is two thirds of 0.4.0, so the floor is missed there.** "After" includes unrelated changes, and "Before" had its own cluster.
With 594 mounts on an idle machine, one run each gave 1,408 us for 0.4.0, 832 before, and 733 after, before the correction of `WorkingSet`. The publish p99 fell from 2.9 s to 117 ms.

## Tried without gain, or not built

- Huge pages for the program's text or its heap, and pinning the whole daemon: 36 to 38 us per request in all four cases. `--busy-poll 0`: no difference.
- The reply to a lookup or a getattr makes the kernel drop the ACL. The lookup behind `open_by_handle_at` of an unknown node id should refresh attributes without that, which would save a quarter of all requests.
  But names would then need timeouts that outlast the lease, so a late fill would depend on the supervisor alone.
- A timer that the daemon arms for each batch would save most of the supervisor's 20 wakeups per second, which are 16 us per call.
- The loop wakes about once per call for a timer whose RPC has long ended. Cancelling a channel's tick would change the phase of its failure detection.
