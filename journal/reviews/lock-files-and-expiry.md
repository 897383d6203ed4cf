# Independent test of lock files and expiries

Subject: [a lock covers the other files of its mount](../design/lock-covers-other-files.md). Real nodes and mounts in network namespaces on Linux 7.3,
with development builds, on a machine with a load of 10 to 170.

## Counters

Three mounts ran two workers each for eight counters: `pwrite` and a mapping, each under `flock` and a POSIX lock, a rename, SQLite, `exec 9>lock; flock 9`
and `flock FILE COMMAND`. Some increments paused for 1.5 s under the lock. Every few seconds a session was evicted, or a node killed or paused. No two acknowledged values may be equal.

| Build | Faults | Increments | Duplicates |
|---|---|---|---|
| 0.4.0 | 26 | 6,268 | 2,984, in all but SQLite |
| Before this review | 23 | 7,646 | 38, from one refused write |
| The same without `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH` | 28 | 7,350 | 11, with `flock 9` |
| After, without those | 18 | 1,288 | 0 |
| After | 32 | 1,910 | 0; the refused write remains possible |

SQLite sometimes reported "database disk image is malformed" just after an eviction, also on 0.4.0. Later transactions succeeded.
Another 26 arrangements of forks, exits and `execve` went through one eviction on three kinds of daemon.

## Fixed

| Find | Fix |
|---|---|
| A daemon that may not inspect descriptors did not fence the shell of `flock 9` | Each handle records its opener, which is a holder if it cannot be inspected |
| A second shell with its own descriptor took the lock in the next session, and got `EIO` | Descendants of other handles' openers are no holders, while the opener of the lost lock is one |
| After a rollback, a program with an open SQLite connection could write no file | An unlock ends the fence. A failed exclusive request restores it, because scripts ignore the result of `flock` |
| `umount` just after the closes of a lock file and its data failed with `EBUSY` in 8 of 70 attempts, and in none on 0.4.0. The asynchronous release opens files of the mount | The close of a cached `O_RDWR` file waits up to 1 s for a running collection: 0 of 40. A mapping that outlasts its descriptor sends no request that could wait |

The first test for `EBUSY` passed without the fix. It needed enough dirty pages to delay the daemon until the last close.

## Open

[A later rule](../design/lost-locks.md) closed these three.

- The kernel copies a write to the cached page before it sends the request. The next holder on the same mount read that value and committed its successor. No request that can fail precedes the copy.
- The next holder's stores are discarded while the expired one has the data file open with `O_RDWR`. Accepting them would accept the expired holder's too.
- A process that shares the descriptor of a living holder is not fenced unless it is a descendant. Comparing descriptors with `kcmp` would find it, but needs a search of `/proc` at every expiry. It was not built.

These follow from the design, and have no test:

- A discarded store fails the file's other descriptors on that mount. In each of two runs, 4 of 12 workers with mappings died of `SIGBUS`; none did on 0.4.0.
- A fenced shell cannot repeat `exec 9>lock`, because the truncation precedes the close. `9>>lock` works.
- Beside about 25 lost locks, another process's write took 0.5 to 0.8 ms instead of 0.1 ms, and 10 ms at a load above 100.

## Release of a dead client's locks

Twelve locks in twelve directories, with the client cut off. Its later write failed in all 15 trials.

| Nodes | After an eviction | Without one |
|---|---|---|
| Three of 0.4.0 | 0.4 to 1.3 s | |
| One or two upgraded | 0.8 to 1.2 s | 71.3 s |
| The last one upgraded 62 s after the cut | | 71.7 s |
| All upgraded | 0.6 to 1.1 s | |
| The same, and a node killed | 0.6 to 2.0 s | |

The wait for the controller stays. Only it knows every shard, and the model's variant `trust_own_map` is unsafe.

## Streams

Mounts of both releases alternated three times on 3, 6 and 7 nodes; seven are enough for 4+2. The new mount's median was within 10% of the old one or above it in all 12 comparisons,
but the load limited both to at most 91 MiB/s. Beside four streams at 100 Mbit/s, a lock and unlock took 0.7 to 0.8 s instead of about 5.8 s, and up to 3.4 s on seven nodes.

## `/proc/locks`

A write lease excludes a second open file, so any `O_RDWR` descriptor whose `fdinfo` has no lease rules one out. The daemon looks in the opening process and remembers the number.
If that fails or takes 10 ms, it reads `/proc/locks` as before. Ranges of three alternating runs' medians, at a load of about 110:

| | 0.4.0 | Before | After |
|---|---|---|---|
| Isolated lock and unlock beside one cached `O_RDWR` file | 3 to 8 ms | 46 to 58 ms | 11 to 20 ms |
| In a loop | 2 to 3 ms | 9 to 13 ms | 9 to 12 ms |
| In a loop beside 100 | 2 to 3 ms | 39 to 62 ms | 45 to 57 ms |
| Isolated SQLite query | 95 to 134 ms | 58 to 112 ms | 47 to 71 ms |

An earlier series had 8 to 17 ms before and 18 to 24 ms after in the second row: the probe needs another thread to be scheduled.

## The changed tests

Two cases of `MountLostWriteTest` now take shared locks. Their assertions are unchanged, and a shared lock also keeps the descriptor from being opened again.
With an exclusive lock the fence would return the expected `EIO` by itself, so the change keeps them strict.
