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

| Command | Figure | `baseline` | 5bbce17 | Ratio of medians | 228298d |
|---|---|---|---|---|---|
| `render --sessions 500 --duration 10` | Tasks/s | 222; 219; 272 | 328; 208; 533 | 1.48, but the ranges overlap | 1.10 |
| | Publish p99 | 324; 315; 303 | 199; 270; 164 | 0.63 | 0.65 |
| | Longest stall | 641; 629; 519 | 413; 317; 498 | 0.66 | 0.74 |
| `peak --sessions 4000 --duration 10` | Operations/s | 133,447; 172,877; 149,499 | 207,380; 160,064; 195,901 | 1.31, but the ranges overlap | 1.39 |
| | Server CPU per operation, us | 96; 74; 91 | 62; 74; 68 | 0.75 | 0.72 |
| | Publish p50 | 92; 95; 78 | 60; 69; 49 | 0.65 | 0.40 |
| | Publish p99 | 233; 287; 231 | 137; 143; 118 | 0.59 | 1.92 |
| | Longest stall | 275; 344; 269 | 275; 489; 364 | **1.32, worse** | 1.59 |

The host was contended throughout: the baseline's own medians fell
from 712 to 222 tasks/s and from 332,563 to 149,499 operations/s, and its CPU time per `peak` operation doubled. The ratio of
the `peak` rates stayed near that of 228298d, 1.31 against 1.39. The other workloads had no such control. The third round
had the least contention and met every floor of the table. The runs were not repeated, so 5bbce17 has no figures from an
uncontended host.

These are the runs of 5bbce17 with a fault or a single session. The virtual CPUs waited 480, 315 and 125 s in rounds of 131 to 151 s.
On a quiet host every such run later held its rate, with 36ffa06 too (below), so the misses were probably the host's.

| Command | Figure | Runs | Floor | Goal | Verdict | 228298d |
|---|---|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 15`, with `FAULT=kill` at 8 s | Files/s in the first 7 s | 118,000; 188,000; 139,000 | 40,000 | 160,000 | **Floor only** | 243,000 |
| | Files/s in the last 7 s, on two nodes | 81,000; 83,000; 124,000 | 40,000 | 160,000 | **Floor only** | 126,000 |
| | Longest wait from 7 s on | 555; 855; 666 | | | | |
| | Longest wait of the run | 906; 855; 804 | 2,000 | 1,000 | Goal met | 1,163 |
| `peak --sessions 9500 --duration 6 --rate 250000`, with `FAULT=kill FAULT_DELAY=3` | Operations/s | 149,912; 249,785; 249,825 | | | **Not held in the first run** | |
| | Publish p99.9 | 1,786; 270; 94 | | | | |
| | Longest stall | 1,027; 468; 233 | 2,000 | 1,000 | Goal met | |
| The same with `FAULT=pause` | Operations/s | 142,029; 168,292; 249,806 | | | **Held only in the third run** | |
| | Publish p99.9 | 1,704; 1,114; 795 | | | | |
| | Longest stall | 1,314; 1,145; 759 | 2,000 | 1,000 | **Floor only** | |
| `hot-create --sessions 1 --duration 2` | p50 | 0.71; 1.04; 0.57 | | | | |
| `hot-publish --sessions 1 --duration 2` | p50 | 3.5; 3.7; 1.7 | | | | |

## da0ca4e against 0.1.0

In rounds of about 60 s, the virtual CPUs waited 6, 9 and 13 s for the host with da0ca4e, and 10, 42 and 25 s with 0.1.0.

| Command | Figure | Runs | Floor | Goal | Verdict | 0.1.0 |
|---|---|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 6` | Files/s | 286,177; 246,465; 255,649 | 40,000 | 160,000 | Goal met | 223,180; 204,414; 280,318 |
| | Longest wait | 688; 1,063; 966 | | | | 632; 1,052; 252 |
| | Server CPU per file, us | 62; 69; 68 | | 60 | **Missed** | 70; 74; 59 |
| `hot-create --sessions 8000 --duration 4 --rate 40000` | Longest wait, the split included | 23; 23; 25 | 100 | | Floor met | 25; 81; 69 |
| `hot-create --sessions 3000 --duration 5 --protocol nfs` | Files/s | 70,212; 68,155; 67,357 | 40,000 | | Floor met | 66,844; 53,926; 51,673 |
| `hot-publish --sessions 8000 --duration 5` | Frames/s, half with each kind of temporary name | 54,062; 58,545; 62,250 | 20,000 | 50,000 | Goal met, but **7% below 0.1.0** | 65,283; 63,110; 61,813 |
| | Slowest publish | 2,293; 1,163; 627 | | | | 565; 516; 1,907 |
| `move --sessions 2000 --duration 6` | Moves/s | 34,328; 33,104; 36,682 | 1,000 | 20,000 | Goal met | 27,715; 20,731; 29,718 |
| | Slowest move | 327; 391; 323 | | | | 1,422; 3,924; 1,140 |
| `peak --sessions 9500 --duration 8 --rate 250000` | Operations/s | 249,959; 249,927; 249,936 | | | Held | 249,946; 249,849; 249,936 |
| | Publish p50 | 6.9; 7.0; 7.0 | | | | 6.8; 8.4; 5.7 |
| | Publish p99 | 111; 15; 15 | 50 | about 4 | **Floor only**, and the first run missed it | 26; 26; 17 |
| | Publish p99.9 | 217; 42; 25 | | | | 332; 98; 120 |
| | Longest stall | 493; 127; 90 | | | | 429; 147; 189 |
| `peak --sessions 4000 --duration 6` | Operations/s | 535,174; 568,982; 544,333 | | | | 514,296; 460,946; 511,482 |
| | Server CPU per operation, us | 26.7; 25.5; 26.5 | | 20 | **Missed** | 27.2; 30.0; 27.5 |

## 32c8da1 against 36ffa06

The builds alternated, each from its own `make build`. The virtual CPUs waited 63, 4 and 1 s for the host in rounds of 143 s with
36ffa06, and 25, 12 and 2 s in rounds of 215 s with 32c8da1, which also had a run of 60 s. No run had an error or a wrong answer.

| Command | Figure | 36ffa06 | 32c8da1 | Ratio of medians |
|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 6` | Files/s | 257,024; 258,435; 265,506 | 256,083; 271,706; 271,110 | 1.05 |
| | Longest wait | 369; 603; 410 | 831; 444; 1,187 | 2.03 |
| | Server CPU per file, us | 67.2; 68.1; 65.6 | 69.3; 64.9; 63.8 | 0.97 |
| `hot-create --sessions 8000 --duration 12`, with `FAULT=kill FAULT_DELAY=6` | Files/s in the first 5 s | 293,000; 275,000; 316,000 | 307,000; 298,000; 307,000 | 1.05 |
| | Files/s in the last 5 s, on two nodes | 160,000; 186,000; 191,000 | 161,000; 169,000; 171,000 | 0.91 |
| | Longest wait | 1,379; 458; 1,220 | 1,040; 781; 907 | 0.74 |
| `hot-create --sessions 8000 --duration 4 --rate 40000` | Longest wait, the split included | 22; 21; 23 | 16; 33; 37 | 1.50 |
| `hot-create --sessions 3000 --duration 5 --protocol nfs` | Files/s | 54,154; 68,490; 69,041 | 60,186; 71,166; 74,536 | 1.04 |
| `hot-create --sessions 1 --duration 2` | p50 | 0.52; 0.54; 0.44 | 0.47; 0.48; 0.43 | 0.90 |
| `hot-publish --sessions 8000 --duration 5` | Frames/s | 55,496; 67,337; 69,022 | 62,609; 70,220; 70,926 | 1.04 |
| | Slowest publish | 788; 640; 543 | 1,086; 590; 761 | 1.19 |
| `hot-publish --sessions 1 --duration 2` | p50 | 1.7; 1.6; 1.4 | 1.5; 1.3; 1.3 | 0.84 |
| `move --sessions 2000 --duration 6` | Moves/s | 32,298; 39,600; 40,151 | 39,790; 37,979; 44,500 | 1.00 |
| | Slowest move | 362; 305; 362 | 328; 358; 351 | 0.97 |
| `peak --sessions 4000 --duration 6` | Operations/s | 497,782; 515,730; 536,668 | 527,115; 554,697; 627,001 | 1.08 |
| | Server CPU per operation, us | 28.6; 27.4; 26.3 | 27.4; 26.0; 23.5 | 0.95 |
| `peak --sessions 9500 --rate 250000 --duration 8` | Operations/s | 249,920; 249,929; 249,935 | 249,918; 249,941; 249,947 | 1.00 |
| | Publish p50 | 7.3; 6.0; 6.3 | 5.4; 5.4; 4.2 | 0.85 |
| | Publish p99 | 17; 13; 27 | 12; 97; 9.6 | 0.71 |
| | Publish p99.9 | 65; 15; 129 | 23; 166; 13 | 0.35 |
| | Longest stall | 95; 67; 189 | 36; 267; 21 | 0.38 |
| `peak --sessions 9500 --rate 250000 --duration 12`, with `FAULT=kill FAULT_DELAY=3` | Operations/s | 249,556; 249,691; 249,701 | 249,701; 249,718; 249,713 | 1.00 |
| | Worst publish p99.9 of ten seconds | 93; 184; 69 | 291; 81; 52 | 0.87 |
| | Longest stall | 251; 364; 146 | 549; 103; 91 | 0.41 |
| The same with `FAULT=pause` | Operations/s | 249,683; 249,706; 249,733 | 249,732; 249,713; 249,729 | 1.00 |
| | Worst publish p99.9 of ten seconds | 786; 672; 852 | 893; 877; 672 | 1.12 |
| | Longest stall | 786; 802; 771 | 791; 764; 786 | 1.00 |
| The same with `FAULT=partition` | Operations/s | 249,699; 249,698; 249,693 | 249,713; 249,701; 249,750 | 1.00 |
| | Worst publish p99.9 of ten seconds | 885; 836; 705 | 778; 967; 803 | 0.96 |
| | Longest stall | 754; 776; 805 | 799; 768; 789 | 1.02 |

What got worse, none of it traced:

- **Leaders change under saturation.** In `hot-create` with a kill, the shards that node 1 did not lead had 3, 7 and 7 new terms,
  against 1, 0 and 0. In two runs the rate fell to about 100,000/s in the fifth second, where 36ffa06 still made over 260,000/s.
  The guess is that moving leaders off slow nodes (e8dee25) fires on saturated ones. Under `peak` neither build had such a term.
- **The longest wait of `hot-create` without a fault** doubled in the median, though the ranges overlap.
- **A create at 40,000/s costs 322, 320 and 321 us of server CPU**, against 249, 253 and 257, probably because busy lanes poll (b252f95).

The [comparison with `baseline`](one-machine.md#earlier-builds) ran on another virtual machine, where the first `render` and `peak` of
`baseline` lost 59 and 30 s to steal time. Its third round is the fairest, so the page gives that ratio too.
