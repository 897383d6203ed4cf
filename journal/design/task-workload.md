# The workload `task`

## Problem

`render` launches with 200 lookups. Real programs make thousands, through symbolic links, and most are distinct misses or repeated `stat` calls of
directories. `farm` ran as root at `/`, with `O_EXCL`, a frame every ten seconds and no deletion. Each of these hides requests
([figures](../performance/task-baseline.md)).

## Traces

`strace -f -y -e trace=%file,%desc` on Debian 12: glibc 2.36, Python 3.11 and OpenImageIO 2.4. `PATH`, `LD_LIBRARY_PATH`, `PYTHONPATH` and
`OIIO_LIBRARY_PATH` each named 24 directories `packages/pN/current/...`, where `current` is a symbolic link. The packages had 28 of oiiotool's 259
libraries, numpy and five packages of the standard library. The table counts the calls on that tree in each program's second run, with distinct paths in parentheses.

| Call | `env oiiotool --version` | `import numpy, json, ...` | oiiotool crops a tiled EXR | `task` |
|---|---|---|---|---|
| Failed `openat` | 6,282 (6,162) | 480 (432) | 6,042 (5,994) | 1,092 |
| Failed `stat` or `execve` | 456 (192) | 264 (216) | 217 (169) | 217 |
| `stat` and `fstat` | 71 | 2,655 | 215 | 1,177 |
| `openat` | 28 | 166 | 83 | 153 |
| `getdents64` | 0 | 78 | 96 | 144 |
| Reads | 28 | 241 | 2,090 | 188 |
| `mmap` | 112 | 52 | 112 | 24 |
| Writes | 0 | 0 | 35 | 112 |
| All | 7,005 | 4,444 | 9,078 | 3,268 |

`task` keeps these sequences:

- The loader tries the hardware subdirectories of each search path with `openat` and `stat`, once. Then it tries each library in each path. A system library misses in all 24.
  A hit is `openat`, a read of 832 bytes, `fstat`, `mmap` and `close`.
- Python lists each search path once, and calls `stat` on it in every top-level import. A package costs three misses for extension modules. A module costs a `stat` of its directory and
  its source, and `openat`, two `fstat` calls and two reads of its bytecode.
- oiiotool lists each plugin directory. It opens `NAME.HASH.temp.exr` with `O_CREAT|O_TRUNC`, writes up to 16 KiB at a time, seeks back to write the offset table, closes and renames. It calls no `fsync`.

It differs in these ways:

- To stay near 3,000 calls, it has 30 system libraries instead of 231, four hardware subdirectories instead of seven, and 48 modules instead of 114. A real launch of oiiotool has five times as many misses.
- A library is 128 KiB, mapped once and read whole, so that it is verified. A real one has megabytes, four mappings and scattered faults.
- A worker is a thread, and all its tasks have one thread id. A mount that keeps state per process has it easier than with real programs.
- The phase `versions`, the log and the number of tiles come from no trace.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| One implementation for all file systems | `reelfs bench --mounts`. The peers get the same arrivals, histograms, users and report. | A library that `posix_bench` also calls: its options and report would exist twice. |
| How calls are issued | A whole task is one blocking function on the worker's thread. | One call of `ProtocolSession` each: two thread switches per call would be timed with it. |
| The source of the calls | Generated from the patterns above | Replaying a trace or running the programs: neither can verify answers beside releases. |
| Round trips of a publish | Request counters by method | A known delay on loopback: the kernel had no `netem`. |
| Ordinary users | One per mount, with a supplementary group, so that the mount must read the caller's groups | One user who owns everything, for whom no group is consulted |

A change has two counters, `started` and `acknowledged`. An answer must match a version from `acknowledged` before the call to `started` after it.
An older version makes the task stale; anything else is a violation. Each version has its own inode numbers and content, so a `stat` identifies it.

## Wrong guesses

- The first release only replaced the symbolic link. In a trial with six releases, no task on MooseFS or GlusterFS was stale. No name was ever added to a directory that
  a worker had read, so a cached listing or miss could not fail. A release now adds a marker file, which tasks list and look up before and after it exists.
- `fill` first wrote 32 KiB for an extent. `reelfs_chunk_bytes` stayed 0, because the inline limit is 64 KiB.
- The thread limit first assumed 20 threads per mount. There are 27.

A daemon's parent-death signal needs the permission of the thread that started it, so mounts start on threads that stay root.
