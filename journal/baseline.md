# The baseline

The tag `baseline` is ab1abcf9b605bf93db1db98f21e138034717ba87. The main job first ran at the earlier commit 6fec3c1, but
from a non-unity build; `make build` failed there, so that commit is not the tag.

## Method

A virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GiB, ext4, Linux 6.18. It ran three nodes with default
options, and the clients. The three runs alternated with those of 228298d, which are
[below](#comparison-with-228298d). None had an error or a wrong answer.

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

## Comparison with 228298d

| Command | Figure | `baseline` | 228298d | Ratio of medians |
|---|---|---|---|---|
| `render --sessions 500 --duration 10` | Tasks/s | 557; 786; 712 | 732; 780; 850 | 1.10, within the noise |
| | Publish p99 | 197; 172; 199 | 126; 129; 150 | 0.65 |
| | Longest stall | 470; 574; 709 | 328; 422; 423 | 0.74 |
| `peak --sessions 4000 --duration 10` | Operations/s | 320,784; 352,011; 332,563 | 432,965; 462,397; 470,576 | 1.39 |
| | Server CPU per operation, us | 44; 41; 43 | 32; 31; 30 | 0.72 |
| | Publish p50 | 37; 33; 34 | 20; 14; 13 | 0.40 |
| | Publish p99 | 59; 52; 52 | 104; 100; 79 | **1.92, worse** |
| | Longest stall | 198; 162; 128 | 258; 352; 177 | **1.59, worse** |

The goals at that build, except where a row names another:

| Command | Figure | Runs | Floor | Goal | Verdict |
|---|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 15`, with `FAULT=kill` at 8 s | Files/s in the first 7 s | 243,000; 228,000; 257,000 | 40,000 | 160,000 | Goal met |
| | Files/s in the last 7 s, on two nodes | 126,000; 132,000; 109,000 | 40,000 | 160,000 | **Floor only** |
| | Longest wait in the first 3 s | 379; 614; 305 | | | |
| | Longest wait from 7 to 10 s | 441; 386; 865 | | | |
| | Longest wait of the run | 1,163; 727; 1,273 | 2,000 | 1,000 | **Floor only** |
| | Server CPU per file, us | 74; 75; 75 | | 60 | **Missed** |
| `hot-create --sessions 8000 --duration 3 --rate 40000`, at cea259f, with idle-priority compilers running | Longest wait, the split included | 34; 32; 58 | 100 | | Met |
| `hot-create --sessions 3000 --duration 8 --protocol nfs` | Files/s | 58,453; 56,271; 56,911 | 40,000 | | Met |
| `hot-publish --sessions 8000 --duration 8` | Frames/s, half with each kind of temporary name | 61,561; 57,416; 54,302 | 20,000 | 50,000 | Goal met |
| `move --sessions 2000 --duration 8`, at 2a35e16, with idle-priority compilers running | Moves/s | 26,387; 29,746; 31,010 | 1,000 | 20,000 | Goal met |
| | Slowest move | 711; 528; 887 | | | |
| `peak --sessions 9500 --duration 10 --rate 250000` | Operations/s | 249,832; 249,788; 249,852 | | | The rate is held |
| | Publish p50 | 6.8; 7.3; 7.5 | | | |
| | Publish p99 | 32; 133; 19 | 50 | about 4 | **Floor only, in two runs of three** |
| | Publish p99.9 | 283; 344; 124 | | | |
| | Longest stall | 444; 428; 138 | | | |
| `peak --sessions 4000 --duration 10` | Server CPU per operation, us | 32; 31; 30 | | 20 | **Missed** |

## Comparison with 5bbce17

[Benchmarks](../docs/benchmarks.md#against-baseline) has these runs. The host was contended throughout: the baseline's own medians fell
from 712 to 222 tasks/s and from 332,563 to 149,499 operations/s, and its CPU time per `peak` operation doubled. The ratio of
the `peak` rates stayed near that of 228298d, 1.31 against 1.39. The other workloads had no such control. The third round
had the least contention and met every floor of the table. The runs were not repeated, so 5bbce17 has no figures from an
uncontended host.
