# Task limits, missing capabilities and old kernels

| Problem | Fix | Rejected |
|---|---|---|
| Before Linux 5.7, the daemon started a thread for each read of `/proc/ID/syscall`, and aborted at a task limit. | Reader threads are reused. A new one starts only while all are blocked. | Catching the error alone leaves every caller uninspected at the limit. Waiting for a thread blocks calls for as long as the limit lasts. |
| A node with data disks aborted likewise, because its disk pools start threads on demand, as does the resolver pool of every program. | The work stays queued, and a timer repeats the start every 20 ms. | Running it on the event loop would let a hung disk stop a lane. |
| A process that reached the limit at its start aborted. | It exits with code 1 and names the limits. | |
| The event loop read `/proc/ID/stack`. On old kernels `execve` holds that file's mutex while it waits for a lookup, and the cached system call can be that of the thread's previous call. | That file uses the reader threads too. A blocked read costs the loop about 2 ms. | An asynchronous read would add suspension points to a dozen callers. |
| A daemon without `CAP_SYS_PTRACE` silently let a squashed root enter any directory. | The one reader of `syscall`, `stack` and `status` logs the first refusal of each, which also covers Yama and `hidepid`. The `chdir` still succeeds. | Its getattr is identical to that of `stat`, so a refusal would make `stat` wrong. Refusing to mount would stop working containers. |
| `fuse_getattr` is absent from the stack on Linux 6.1, and a page waiter can show as `__lock_page`. | The predicates know the names that appear instead. | |
| `mount.reelfs` reported success over a dead mount, and `reelfs mount` advised an `umount` that fails with `EBUSY`. | A child process probes with `statfs`, and `ENOTCONN` detaches the mount. | A probe in the process itself would block on a stopped daemon. |

A terminate handler was expected to cover RocksDB's threads. It did not: our coroutines have a catch clause, so the stack was unwound, and the process ended with
"terminate called without an active exception". Stores now open on a thread of their own. `max_file_opening_threads = 1` was not tried, because it could slow every start.
A node that opens its index store at a task limit, for its first data disk, therefore exits with the message.

The tests are `EnvironmentTest.*` and `CallingThreadDeathTest.*`. No Enterprise Linux 8 kernel was run: a FIFO in place of the stack file stands for the mutex.
