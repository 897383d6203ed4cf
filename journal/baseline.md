# The baseline

The tag `baseline` is ab1abcf9b605bf93db1db98f21e138034717ba87. The main job first ran at the earlier commit 6fec3c1, but
from a non-unity build; `make build` failed there, so that commit is not the tag.

## Method

A virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GiB, ext4, Linux 6.18. It ran three nodes with default
options, and the clients. The three runs alternated with those of 228298d, which are in
[docs/benchmarks.md](../docs/benchmarks.md). None had an error or a wrong answer.

```sh
make build && cmake --build build/release --target posix_bench
export REELFS_BUILD_DIRECTORY=$PWD/build/release
scripts/benchmark render --sessions 500 --duration 10
scripts/benchmark peak --sessions 4000 --duration 10
scripts/benchmark posix:create_shared,create_private,publish_frame:64,stat,rename_cross_directory,list_directory --seconds 2
```

## Figures

Latencies are p50 / p99 / p99.9 in ms.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `render`, tasks/s | 557 | 786 | 712 |
| Task | 827 / 1,409 / 1,573 | 582 / 1,212 / 1,425 | 639 / 1,311 / 1,540 |
| Publish | 59 / 197 / 303 | 40 / 172 / 260 | 45 / 199 / 307 |
| Longest stall, ms | 470 | 574 | 709 |
| Server CPU per task, ms | 29.8 | 25.4 | 27.7 |
| `peak`, operations/s | 320,784 | 352,011 | 332,563 |
| Operation | 11.4 / 31 / 93 | 10.5 / 28 / 81 | 11.0 / 31 / 59 |
| Publish | 37 / 59 / 176 | 33 / 52 / 111 | 34 / 52 / 61 |
| Longest stall, ms | 198 | 162 | 128 |
| Server CPU per operation, us | 44 | 41 | 43 |

`posix_bench` with 8 mounts and 64 threads, in operations per second:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `create_shared` | 3,638 | 3,833 | 3,293 |
| `create_private` | 16,208 | 16,500 | 15,841 |
| `publish_frame:64` | 1,068 | 1,153 | 956 |
| `stat` | 32,488 | 30,075 | 31,884 |
| `rename_cross_directory` | 2,000 | 1,923 | 1,818 |
| `list_directory` | 39,461 | 42,515 | 41,751 |

The script at the tag pins each mount to a node with `--server`; later versions do not. During run 1 the virtual CPUs
waited 49 s for the host, against 1 and 10 s in the others, which may explain its low `render` figure.
