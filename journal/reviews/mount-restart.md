# Independent test of `mount --restart`

The design is in [mount-restart.md](../design/mount-restart.md). All runs used a `dev` build on a busy machine with Linux 7.3, unless stated otherwise.
None gave a wrong answer, a lost write or lock, or a hang.

## Changes

- **The bound root was not passed.** It was written at the same time as the restart. In the mode `full`, the kernel has another id for the root, so `HandoverOffer::has_bound_root` now tells the successor.
  The compiler did not notice: `KernelConnection`, `SessionProvider`, `Client` and `OpenInode` have no check of their members.
- **The first walk of the fill thread needs the mount to answer.** A successor now creates the cache's state before it dispatches deferred requests, and opens the clone afterwards.
- **A successor could start without knowing that the cluster has ACLs**, if its request for the features had timed out. A deferred create below a default ACL would then have applied the umask.
  It now asks until it has an answer. This came from reading the omitted members, and has no test.

## The mount's own tests, under restarts

Cluster tests ran while a loop restarted their first mount every 0 to 80 ms: about 8,900 restarts.
They cover moves, renames, lock files, mappings, listings, ACLs, and squashed and read-only exports. Many short tests ended before their first restart.

| Mode | Passed | Failed |
|---|---|---|
| `off`, unless the test names another | 183 | 22, and one timeout |
| `full` | 138 | 4, and one timeout |

| Cause of the failures | Judgement |
|---|---|
| `umount` met the running restart command, or the wrapper that set the mode hid the executable | The method |
| The test counts the replies of, or stops, the first daemon's process id | The method |
| An idle working directory did not follow a move | Its check comes after 400 ms, and each daemon starts that delay again. With a restart every 1.5 s, they pass. |
| The warning about `reelfs-suspend.service` was missing from the log | Not traced. The test's check that nothing is cached had passed. |

## Directed runs

| Case, in both modes | Result |
|---|---|
| 120 restarts beside 1,600 pairs of equal renames, 2,500 listings and 241 moves of a working directory | One winner each, every stable name once |
| Six concurrent loops of 40 commands | Each succeeds or says that another is running. No process remains, and the daemon has 16 descriptors. |
| The command is killed | Locks and writes continue |
| A successor that hangs after the drain | Refused after 5 to 6 s; the lock stays |
| 0.4.0 as the successor | Refused; the mount continues |
| 200 blocked `flock` calls, 20 restarts | All are granted |
| A bind mount whose original is detached | Restarts, and shows a remote move |
| An evicted session | Refused until its file with a lock is closed; other descriptors continue |

`check-promises --rounds 2 restart_mounts`, which also kills nodes, found no violation.
`UnreportedLossOutlastsARestartOfTheDaemon` covers the transfer of lost writes.
On Linux 6.1, five restarts passed beside the earlier workloads in the mode `off`, and five beside moves and equal renames in the mode `full`. The second run takes 85 s, so it is no test.

Not run: fsx, systemd, and a restart between two releases.

## Unexplained

`ForegroundCommandLastsAsLongAsItsMount` passed each time, but took 27, 27 and 42 s instead of 4 s in 3 of about 75 runs. The two runs of 27 s were simultaneous, which suggests a stall of the machine.
Thirty rounds of the same steps with a timer on each had no step above 2.5 s. A sixth loop ran into its timeout, probably the one whose cluster had not started because of a port in use.
