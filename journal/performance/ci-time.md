# Fitting CI into 90 minutes on two cores

## Problem

`make test` runs clang-tidy on all code, and builds and runs all tests twice: optimized, and with
AddressSanitizer and UBSan. It must finish on two cores with an empty compiler cache.

## Measurements

User CPU time for about 59,000 lines, on a machine whose 32 vCPUs were three times oversubscribed.

| One test directory (`tests/unit/client`) as a unity source | Seconds |
|---|---|
| Parsing only | 7.6 |
| `-O0` / `-O1` / `-O2` | 12.8 / 21.8 / 23.0 |
| Sanitizers at `-O0` / `-O1` | 18.8 / 46.8 |
| clang-tidy with all of `bugprone`, `modernize` and `performance` | 42 |

| Whole project | CPU minutes |
|---|---|
| Optimized build, tests at `-O2` | 23 |
| Optimized build, tests at `-O0` | 15 |
| Sanitized build, tests at `-O0` | 21 |
| Sanitized unit and simulation tests | 7 |
| clang-tidy with those three groups | 30 |

## Choice

- The Makefile compiles each module as one translation unit. Fixed-size batches would build in less
  wall time on many cores, but a new file would move the batch boundaries and expose name collisions
  between unrelated files. With one unit per module, precompiled headers have little left to save,
  and were not tried.
- Test code in a unity build is compiled at `-O0`. The product's libraries stay optimized.
- `.clang-tidy` omits the static analyzer, and the slowest checks in `--enable-check-profile` that
  concern constructs which the project does not use.

## Sanitizer flags

At 74,000 lines the sanitized build was the largest part. User CPU seconds for the gateway module, one run each:

| Flags beside `-fsanitize=address,undefined` | Seconds |
|---|---|
| `-O1` | 123 |
| `-O1` without the UBSan checks of pointer uses | 94 |
| The same with outlined AddressSanitizer checks (chosen) | 62 |
| `-O1 -fno-inline` | 75 |
| `-O0`, rejected because the simulation tests would run unoptimized | 45 |

## The critical path on many cores

As one unit, `src/metadata` took 243 s to compile, and the next module 79 s. ThinLTO also optimizes each unit in one thread.
One run each, on a loaded machine; the links are of different commits.

| `src/metadata` | One unit | One per directory (chosen) |
|---|---|---|
| Longest compilation, CPU seconds | 221 | 47 |
| All of its compilations, CPU seconds | 221 | 300 |
| Link of `reelfs`, wall seconds | 213 | 84 |

The other modules stay whole. The longest takes 85 CPU seconds, and on two cores only the sum counts, which a split raises by a
third. The split does not depend on the core count, because a name collision would then fail only on small machines.

## Two tests chose the same ports

A run failed because two local clusters, created within 60 ms of each other, both found ports 8184 to 8191 free. Nothing holds a port
between that check and the server's start, or while a test keeps a node down. Each cluster test now has its own network namespace.
Retrying with other ports would not have covered the second case, and a registry of ports would be state that only tests need.

## 32 cores, and the edit cycle

Release 0.4.0 took 25 minutes with a warm compiler cache, in five serial stages, and an edit in `src/fuse` took 134 s. All figures below are single runs on a
shared host, beside other work.

| The tests of one `dev` build | Cases | Sum of wall seconds | CPU seconds |
|---|---|---|---|
| `cluster_test` | 354 | 2,451 | 2,495 |
| Scripted scenarios, without two disabled ones | 310 | 437 | 436 |
| `planted_bug_test`, one process | 1 | 468 | 719 |
| `server_test`, the longest other process | 1 | 132 | 132 |
| `check-promises` | 4 | 254 | 479 |

A cluster test uses one core on average and reserved six, so five ran at once. It now reserves two. Unit tests run in four shards, each planted bug and stored
cluster is a test of its own, and both builds share one CTest process. The stored clusters had also waited for each other on a global lock.

| `src/fuse/operations` as one unit | CPU seconds |
|---|---|
| Parsing and instantiation only | 10.1 |
| `-O0`, rejected because simulations would run unoptimized | 14.9 |
| `-O1` with an inlining threshold of 20 (the preset `dev`) | 20.3 |
| The same with fast instruction selection and register allocation | 20.3 |
| `-O1` without unwinding code | 27.2 |
| `-O1`, with `-ftime-trace` | 32.1 |

The threshold takes a whole `dev` build from 36 to 24 CPU minutes, or 87 s. Every directory is now a unit, which shortens an edit but repeats the parsing
in both builds and in clang-tidy. The tests keep link-time optimization, because users run that executable.

With a nearly empty compiler cache, the two builds and the lint took 632 s together, and were bound by CPU time. Precompiled headers, the lower threshold
for the sanitized build, and a cache for clang-tidy were not tried.

The tests then took 1,268 s, partly beside other builds, and the host took 10 to 18% of the CPU time. The goal of 15 minutes in all is missed.
The sanitized `server_test` has shards of 350 to 440 s, and the cluster tests leave a quarter of the cores idle.
The whole run had 529 CPU minutes. An edit in `src/fuse/operations` now rebuilds `reelfs` in 22 s with the preset `dev`.

## An unexplained timeout

`DiskThatAnotherProgramFillsCausesNoError` timed out once in nine runs, at daf40ff9 on a busy machine. Its NFS client's node had logged that most shards had no reachable leader. It was not traced.

## A dependable run instead of a fast one

CI refused three submissions in a row, twice for one test of about 2,000. The aim of 15 minutes is withdrawn; 35 are acceptable.

- Sixteen cluster tests ran at once, beside the simulations, and each sized its lanes for all 32 cores. A guest, a starved thread and a `SCHED_FIFO` spinner each pinned themselves to the CPU
  on which they happened to run, so two tests could share one.
- Cluster tests shared the host's mount namespace. A test that created another one copied the others' FUSE mounts, which kept their daemons alive (by reading).

The tests of real processes now run in a second phase, with `PROCESSOR_AFFINITY` and four CPUs each. `ClusterFixture::start_cluster` passes the lane counts of a machine with 32 cores.
The few tests that call `reelfs cluster start` themselves without lane counts now get one lane of each kind. Each case has a mount namespace and a subreaper. A PID namespace was rejected, because it turns the kernel cache off.

With the preset `dev`, six at a time, and a load average of 55 to 100 from other work, 449 such tests passed in 753 s and one `race` test was skipped. All 38 cases of `tests/known_bugs` then passed three times in a row.

**Not done.** The `race` cases still depend on timing, although a miss cannot fail the run. The `until` loops of the shell scripts have only the script's timeout.
A failure of `server_test/0` in a refused submission left no log. Its cases are simulations, and it did not recur.
