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
