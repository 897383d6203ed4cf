# The supervisor of a mount, and the guard against a suspend

The [kernel cache](kernel-cache.md) protects a name with two timeouts. `fstat` and `..` depend on one, the directory's attribute timeout, which outlasts its lease
in two cases: the kernel applies a fill late while the daemon does not run, or the machine suspends.

## Late fills

The watchdog, which aborted the connection of a dead daemon, now also shares the device and one page of memory. The daemon stores the node and the deadline of a fill
before it replies. The supervisor polls every 50 ms, and sends `FUSE_NOTIFY_INVAL_INODE` every 2 ms while a fill is late. The rejected options were judged by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Noticing a fill | Polling | A wake-up through a socket. It saves 20 wake-ups a second on an idle mount, and adds a system call and a race to the first fill. |
| A killed, stopped or starved supervisor | It stores the time of each poll. After 250 ms without one, fills get no attribute timeout. | `waitpid`, which notices only its death |
| Its priority | `SCHED_FIFO`, or nice -20 in a cgroup without a real-time budget; memory locked on first use | Requiring them. A container rarely has `CAP_SYS_NICE`. |
| Its cgroup | The daemon's | Its own. It would leave the administrator's limits. A CPU quota does not throttle `SCHED_FIFO`. |

The supervisor holds the device, so it must notice the daemon's exit at once. It first read the daemon's status in each poll, which was 3% of a mount's CPU time in `farm`.
Now a pipe wakes it, and it reads the status in every tenth poll, for a daemon that cannot finish its exit.

`SupervisorInvalidatesALateFillOfAStoppedDaemon` delays the reply to a fill, stops the daemon, changes the mode through another mount, and then sends the reply.
Without `Supervisor::begin_fill`, `fstat` returns the old mode.

## Suspend

`reelfs-suspend.service` creates a directory in `/run` and waits 1.1 s. A daemon that is about to fill reads the state at most every 100 ms.
The packages contain the link in `sleep.target.requires`, so no preset or `systemctl enable` is involved.

| Machine | Attribute timeouts |
|---|---|
| `/sys/power/state` is empty or absent, as in a microVM, or `sleep.target` is masked | Yes |
| systemd and either package: an ordinary worker | Yes |
| Any other, such as a container on a host whose kernel has sleep states | No. Names are still cached, and the daemon logs why. |

A delay inhibitor of logind was rejected: it needs D-Bus, and logind proceeds after 5 s whether the holder has finished or not.
No test suspends a machine or runs systemd. One runs the unit's command with substitutes for `/run` and `/sys/power`.
