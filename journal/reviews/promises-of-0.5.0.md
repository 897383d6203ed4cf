# The promises of release 0.5.0, and their checks

A model that had written none of the system listed the promises of the README and `docs/`, and checked them on real processes. [promise-check.md](promise-check.md) has the earlier checks.
The builds were `dev`, on one machine with 32 cores, Linux 7.3 and a load of 25 to 130. Every mount had the default kernel cache. Run A was at d8f95ada, and run B at 3c0d4862, after the fixes below.

## Promises

*History* is `scripts/check-promises`, with mounts, NFS sessions and the library. *Exports* is the new `check_exports_under_faults.py`, whose workloads are named.

| Promise | Check | Result |
|---|---|---|
| P1: acknowledged changes survive a minority's loss, and a power cut | History, with frames read back; `check-render-job`; `soak`; fsx | Held. No run here can detect a missing sync. |
| P2: names are linearizable, also from caches; no loop, orphan or second name | History and `fsck`; `check_walks_under_faults.py`; `against_reference` | Held |
| P2: an open sees earlier writes, and a lock holder those under earlier locks | History; `prefetched_reads`, `whole_reads` | Held |
| P3: a resent request runs once | History; `counter`, whose log must have each append once | Held |
| P4: handles and locks survive failures and an absence of 59 s; no conflicting locks | History with `absent_client`; `counter` | Held |
| P5: a minority refuses within 5 s | The history's probes | Held; the longest in run A's first history took 3.03 s. |
| One disk may be emptied, restored or full; stripes survive four lost fragments | History, with those faults; `soak` | Held |
| `mount --restart` keeps descriptors, locks and buffered writes | `restart_mounts` in History and Exports | Held |
| Modes and ACLs follow Linux's rules, at once on every mount | `against_reference`, two users against a tmpfs; pjdfstest | Held |
| `du` is exact once changes have ended, and fails instead of answering during a count | `static_usage` beside an upgrade from 0.4.0; the final comparison of up to 80 directories | Held |
| A reached quota refuses creates, and its removal ends that at once | The end of Exports, after the faults | Held |
| An import keeps attributes, ACLs, links and holes; a name has complete content; it resumes; `--verify` finds no difference | `import`, with kills of the command and of nodes | Held |
| An import continues after a problem unless the cluster is full, and bad input loses nothing | By hand | **Three violations**, fixed |
| A flood does not slow an interactive client, and a limited client gets its answers | `flood`; `counter` with about 19 waiters on one mount; the timing below | Held |

Not checked here: Linux's own NFS client and its known limits, snapshots, `recover` and the count after it, the 110% level and the delays of quotas, session expiry, wrong clocks, and an import from an NFS source.

## Findings

Each test failed before its fix.

| Finding | Cause | Fix | Test |
|---|---|---|---|
| With `--source` on a mount below `--path`, `--delete` deleted the source, whether or not its files had been copied. | Only the opposite nesting was detected. | The import neither enters nor deletes a directory that is its source. | `NeverChangesASourceInsideTheDestination` |
| A ninth spelling of one name stopped every repetition, with 2,699 of 3,009 files copied. More than 256 KiB of extended attributes took the same path. | Both limits give `ENOSPC`, which counted as a full cluster. | Those errors carry `kInodeLimitDetail`. | `ContinuesAfterAnEntryThatExceedsALimit` |
| A source directory was refused as "the destination itself". | It had the same inode number, and those of the root's shard start at 2. | The change time must match too. | `CopiesADirectoryWithTheInodeNumberOfTheDestination` |

These inputs were copied correctly: 4,200 levels, 3,001 links to one file, a sparse file of 7 EiB, times in 1901 and 2400, sockets, devices and linked symbolic links. Wrong paths and options, a quota and a limit of 128 descriptors gave clear errors.

Two observations break no promise:

- An import that starts directly after a killed one sometimes reports `File exists` for one name, and the next repetition succeeds. The probable cause is a request of the killed process that a node applies
  after a failover. No import without a preceding kill reported a problem.
- With a fault every 3.5 s, the count after an upgrade of a tree with 15 levels once ended only after the 80 s of faults. In the other run it ended during them. No answer of `du` was wrong.

## Runs

| Check | Run A | Run B |
|---|---|---|
| History: seven clusters, with every fault but the three that must fail | 1,115,308 calls | 948,788 calls |
| `check-render-job` | 205 frames | 174 frames |
| `soak`, every fault, 5,000 files | Passed | Passed |
| Exports, with an upgrade | 25 faults, 16,619 compared calls, 16 imports | 23 faults, 37,081 compared calls, 29 imports |
| Exports, with a flood | | 8 faults, 15,419 compared calls |
| Cached walks | | 14 faults, 441,867 calls |

There was no violation, and every `fsck` was clean. [outside-suites.md](outside-suites.md) has pjdfstest and fsx.

A user's create on a mount beside `bench hot-create --sessions 1000`, as p50 / p99 in ms, in three alternating runs. Release 0.4.0 was an optimized build, so the floods' rates are not comparable.

| | Idle | Beside the flood | Flood's creates/s |
|---|---|---|---|
| 0.4.0 | 2.6 / 7.9; 3.9 / 5.1; 3.9 / 12 | 19 / 49; 12 / 32; 14 / 41 | 53,000 to 59,000 |
| Run B | 3.1 / 6.8; 3.9 / 7.9; 3.5 / 21 | 2.9 / 11; 2.1 / 14; 3.5 / 36 | 13,000 to 19,000 |

## Controls

`whole_reads` fails in its third round if `ReadCache::drop_data` keeps the whole content.

The first six versions of `prefetched_reads` passed without the comparison of change counters in `FilePrefetcher::record_open_hit`, and so tested little. A trace showed why: prefetched content is used only by an open that hits
the cache, which a changed file does only after further opens, and that open must read past the kernel's page cache. The last version fails in its first two rounds without the comparison. Run A had the first version.
