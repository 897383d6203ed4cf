# Runs on one machine

[Benchmarks](release-figures.md#one-machine) has the method and the current figures. Latencies are in milliseconds.

## 9b7cbf9 and d492907 against 0.2.0

Through the client library, the floor is no loss of throughput beyond the noise:

| Command | Figure | 0.2.0 | 9b7cbf9 | Ratio | Verdict |
|---|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 6` | Files/s | 300,481; 320,580; 280,151 | 286,879; 297,293; 303,135 | 0.99 | Met |
| | Server CPU per file, us | 60.2; 56.9; 62.3 | 57.4; 55.9; 54.2 | 0.93 | |
| | Longest stall | 336; 198; 1,760 | 581; 139; 281 | 0.84 | |
| `hot-publish --sessions 8000 --duration 5` | Frames/s | 67,742; 70,737; 74,801 | 73,257; 60,733; 73,003 | 1.03 | Met |
| | Longest stall | 728; 369; 305 | 491; 1,144; 463 | 1.33 | |
| `move --sessions 2000 --duration 6` | Moves/s | 37,285; 36,005; 39,301 | 36,989; 38,214; 31,585 | 0.99 | Met |
| `peak --sessions 4000 --duration 6` | Operations/s | 584,833; 508,213; 615,371 | 562,725; 663,139; 352,575 | 0.96 | Met |
| | Server CPU per operation, us | 25.3; 28.3; 24.2 | 24.9; 21.7; 37.9 | 0.98 | |

Saturated mounts are from a separate comparison, of build d492907 on Linux 6.18, which alternated with 0.2.0 and [the peers](release-figures.md#against-other-file-systems).
These are operations per second of `posix:NAME --seconds 3`, with 8 mounts and 64 threads. **The host was busy:** the virtual CPUs waited 53, 43 and 3 s
in the rounds of 0.2.0 and CephFS, and 23, 2 and 59 s in those of d492907 and GlusterFS. The ratio of the two quiet rounds is therefore the better estimate.

| Workload | 0.2.0 | d492907 | Ratio: medians; quiet rounds | CephFS | GlusterFS | Verdict |
|---|---|---|---|---|---|---|
| `create_shared` | 5,410; 5,743; 8,051 | 4,736; 6,395; 5,681 | 0.99; **0.79** | 105; 619; 802 | 1,623; 1,929; 1,788 | Floor only: 3.2 x |
| `rename_cross_directory` | 3,028; 2,718; 4,479 | 2,407; 3,599; 3,226 | 1.07; **0.80** | 1,420; 1,344; 1,276 | 1,885; 2,056; 1,966 | **Missed**: 1.6 x |
| `publish_frame:4` | 2,362; 1,906; 3,404 | 1,982; 2,878; 2,463 | 1.04; **0.85** | 275; 274; 306 | 645; 732; 629 | Floor only: 3.8 x |
| `stat` | 101,568; 91,808; 132,355 | 181,880; 228,945; 106,701 | 1.79; 1.73 | 17,592; 28,146; 26,345 | Not run | Floor only: 6.9 x |
| `list_directory` | 86,237; 84,851; 119,504 | 61,766; 77,514; 72,888 | 0.85; **0.65** | 20,456; 24,751; 27,219 | Not run | [**Missed**](../design/kernel-name-cache.md#results): 2.9 x |

## c457f80 against 0.2.0

The commands are those of [the comparison of 9b7cbf9](release-figures.md#against-020), seven commits later. The virtual CPUs waited 8, 3 and 11 s
for the host in 85 s of 0.2.0, and 17, 4 and 6 s in 85 s of c457f80. This comparison found the loss on saturated mounts, which the request
counts of `farm` do not show. The ranges of `move` do not overlap here, but do in the later comparison.

| Figure | 0.2.0 | c457f80 | Ratio of medians |
|---|---|---|---|
| `hot-create`/s | 271,991; 320,413; 287,908 | 289,526; 307,211; 258,324 | 1.01 |
| `hot-publish`/s | 69,631; 73,297; 70,873 | 67,817; 71,845; 71,117 | 1.00 |
| `move`/s | 38,690; 38,237; 40,078 | 34,795; 37,265; 37,115 | 0.96 |
| `peak`/s | 642,288; 567,430; 579,710 | 513,987; 567,824; 560,417 | 0.97 |
| `create_shared`/s | 6,245; 6,557; 5,735 | 5,628; 5,630; 5,339 | **0.90** |
| `rename_cross_directory`/s | 3,355; 3,904; 3,030 | 2,755; 3,495; 2,922 | 0.87 |
| `publish_frame:4`/s | 3,116; 3,437; 2,554 | 1,547; 1,716; 1,580 | **0.51** |
| `stat`/s | 99,588; 115,448; 103,579 | 67,640; 73,105; 70,392 | **0.68** |
| `list_directory`/s | 100,487; 96,799; 98,857 | 46,653; 46,299; 44,863 | **0.47** |
| `farm`, packets per call | 19.8; 19.8; 19.7 | 4.46; 4.38; 4.34 | 0.22 |
| `farm`, requests per mount and second | 81.2; 81.3; 80.6 | 14.6; 14.3; 14.3 | 0.18 |
| `farm`, mount CPU per call, us | 2,306; 2,315; 2,342 | 347; 310; 337 | 0.15 |

The requests are the growth of the nodes' `reelfs_requests_total` after the warm-up.

`scripts/benchmark commands` alternated only on a machine with a load average of 63 to 107, which hides all but large differences:

| | 0.2.0 | 9b7cbf9 | Ratio of medians |
|---|---|---|---|
| `tar x` | 21,316; 19,986; 13,503 | 20,322; 20,667; 11,108 | 1.02 |
| `cp -a` | 21,996; 22,986; 17,282 | 24,366; 22,252; 19,006 | 1.01 |
| `ls -lR` | 981; 1,550; 855 | 1,113; 1,218; 847 | 1.13 |
| Python import | 959; 735; 579 | 1,147; 918; 715 | 1.25 |
| Python import again | 312; 248; 279 | 770; 391; 419 | **1.50** |

## bc226a8 against 54a4993

The builds alternated, each with its own `make build` and load generator. The publishes of `peak` have 125 sessions in 54a4993 and 1,000 in
bc226a8. The virtual CPUs waited 77, 3 and 18 s for the host in 140 s of 54a4993 and `baseline`, and 34, 5 and 7 s in 280 s of bc226a8.
No run had an error or a wrong answer. The ranges overlap, except those of `hot-publish` and `read_frame`, which improved.

| Command | Figure | 54a4993 | bc226a8 | Ratio of medians |
|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 6` | Files/s | 271,900; 276,410; 284,053 | 319,440; 277,537; 299,717 | 1.08 |
| | Server CPU per file, us | 66.5; 64.0; 63.4 | 56.7; 64.6; 59.4 | 0.93 |
| | Longest wait | 407; 824; 629 | 156; 474; 1,370 | 0.75 |
| `hot-publish --sessions 8000 --duration 5` | Frames/s | 61,913; 68,664; 65,775 | 70,218; 74,033; 70,740 | 1.08 |
| `move --sessions 2000 --duration 6` | Moves/s | 34,726; 33,976; 40,796 | 36,433; 44,269; 41,836 | 1.20 |
| `peak --sessions 4000 --duration 6` | Operations/s | 499,464; 558,464; 609,427 | 581,535; 648,157; 618,762 | 1.11 |
| | Server CPU per operation, us | 27.9; 26.0; 24.3 | 25.3; 23.1; 23.9 | 0.92 |
| `peak --sessions 9500 --rate 250000 --duration 8` | Operation p99 | 14; 4.7; 6.1 | 852; 4.5; 4.2 | 0.73 |
| | Publish p50 | 12; 5.2; 6.0 | 6.8; 4.7; 4.9 | 0.81 |
| | Publish p99 | 42; 12; 13 | 44; 10; 12 | 0.91 |
| | Longest stall | 207; 78; 27 | 684; 50; 44 | 0.64 |
| `render --sessions 500 --duration 8` | Tasks/s | 640; 976; 946 | 923; 935; 967 | 0.99 |
| `posix:create_shared --seconds 3` | Operations/s | 6,331; 7,089; 7,568 | 7,240; 7,375; 7,523 | 1.04 |
| `posix:create_private --seconds 3` | Operations/s | 28,145; 35,969; 35,572 | 29,874; 36,701; 35,508 | 1.00 |
| `posix:rename_cross_directory --seconds 3` | Operations/s | 3,716; 4,113; 3,994 | 3,655; 4,298; 4,286 | 1.07 |
| `posix:publish_frame:4 --seconds 3` | Operations/s | 2,901; 3,275; 3,379 | 3,075; 3,125; 3,369 | 0.95 |
| `posix:stat --seconds 3` | Operations/s | 105,370; 115,275; 128,323 | 113,957; 126,302; 128,132 | 1.10 |
| `posix:list_directory --seconds 3` | Operations/s | 104,353; 112,329; 110,149 | 108,037; 115,711; 114,616 | 1.04 |
| `posix:publish_frame:8192 --seconds 3` | Operations/s | 86; 95; 95 | 100; 96; 89 | 1.01 |
| `posix:read_frame --seconds 3` | Operations/s | 594; 461; 547 | 605; 606; 683 | 1.11 |

### Two tails

- The saturating `hot-create` with a kill had a longest wait of **2,071**, 1,506 and 977, which looked like a regression. Alternating
  runs on a second virtual machine did not confirm one: 677, 475 and 701, against 537, 494 and 1,247 for 54a4993. That machine was slower, with
  200,000 files/s over a run against 237,000. The shards that the killed node did not lead had no new term in the six runs of bc226a8,
  and 0, 0 and 8 with 54a4993. The long waits were not traced.
- The first run of 8 s at 250,000/s had an operation p50 of 10.5 and a p99 of **852**. Its round had the most steal time, but the cause was not traced.

## Earlier builds

32c8da1 alternated with `baseline`, the peers and NFS-Ganesha. The virtual CPUs waited 68, 96 and 10 s for the host in 100 s of 32c8da1,
and 141, 74 and 17 s in 250 s of the others.

| Command | Figure | `baseline` | 32c8da1 | Ratio of medians | In the third round |
|---|---|---|---|---|---|
| `render --sessions 500 --duration 8` | Tasks/s | 402; 589; 622 | 800; 791; 872 | 1.36 | 1.40 |
| | Publish p99 | 170; 219; 199 | 109; 105; 121 | 0.55 | 0.61 |
| | Longest stall | 456; 537; 534 | 342; 331; 286 | 0.62 | 0.54 |
| `peak --sessions 4000 --duration 6` | Operations/s | 219,761; 281,875; 343,083 | 526,488; 463,722; 553,363 | 1.87 | 1.61 |
| | Server CPU per operation, us | 56; 48; 41 | 28; 30; 26 | 0.58 | 0.65 |
| | Publish p50 | 56; 37; 29 | 17; 16; 16 | 0.44 | 0.54 |
| | Publish p99 | 104; 71; 64 | 52; 55; 60 | 0.78 | 0.93 |
| | Longest stall | 215; 175; 193 | 146; 306; 284 | **1.47, worse** | 1.47 |
| `posix:create_shared` | Operations/s | 3,089; 3,125; 3,228 | In the next table | 2.01 | 2.27 |
| `posix:create_private` | Operations/s | 9,029; 15,239; 19,330 | In the next table | 1.85 | 1.63 |
| `posix:rename_cross_directory` | Operations/s | 1,551; 1,702; 1,849 | In the next table | 2.00 | 2.15 |
| `posix:publish_frame:4` | Operations/s | 1,267; 1,273; 1,456 | In the next table | 2.24 | 2.33 |
| `posix:stat` | Operations/s | 65,732; 87,969; 96,100 | In the next table | 1.30 | 1.25 |
| `posix:list_directory` | Operations/s | 37,686; 38,692; 41,262 | In the next table | 2.66 | 2.71 |

| | reelfs | CephFS | GlusterFS | MooseFS | Target | Verdict on the medians |
|---|---|---|---|---|---|---|
| `create_shared` | 6,274; 5,682; 7,314 | 589; 684; 659 | 1,769; 1,690; 1,779 | 12,025; 11,946; 11,451 | Floor: the better of CephFS and GlusterFS. Goal: 2 x that | Goal met: 3.5 x |
| `create_private` | 28,224; 17,402; 31,438 | 3,555; 3,223; 3,607 | 3,031; 2,604; 3,017 | Not run | The same | Goal met: 7.9 x |
| `rename_cross_directory` | 3,404; 3,320; 3,982 | 784; 963; 859 | 1,822; 1,855; 1,930 | Not run | The same | [**Floor only**](mount-speed.md#where-the-time-goes): 1.8 x, and 2.1 x in the third round |
| `publish_frame:4` | 2,851; 2,506; 3,397 | 226; 257; 274 | 690; 648; 684 | 1,712; 1,466; 1,493 | The same, and 2 x MooseFS | Goal met: 4.2 x. [**Missed**](mount-speed.md#the-lookups-before-a-create-or-a-rename) for MooseFS: 1.9 x, and 2.3 x in the third round |
| `stat` | 114,062; 110,324; 119,791 | 19,468; 22,843; 24,730 | Not run | Not run | Floor: 2 x CephFS. Goal: 10 x | [**Floor only**](mount-speed.md#the-roofline-of-stat): 5.0 x |
| `list_directory` | 102,746; 102,478; 111,631 | 25,201; 26,354; 22,170 | Not run | Not run | The same | [**Floor only**](mount-speed.md#the-roofline-of-stat): 4.1 x |
| `publish_frame:8192` | 95; 80; 96 | Not run | 119; 87; 102 | 40; 38; 39 | Floor: the best peer | [**Missed**](file-data-speed.md): 0.94 x |
| `read_frame` | 427; 553; 566 | Not run | 416; 359; 413 | 491; 619; 640 | The same | [**Missed**](file-data-speed.md): 0.89 x |

The workload `commands` with 75fbd58:

| | reelfs | CephFS | Ratio of medians |
|---|---|---|---|
| `tar x` | 6,560; 6,342; 5,841 | 8,055; 5,801; 6,897 | 0.92, within the noise |
| `ls -lR` | 679; 775; 588 | 2,415; 2,117; 2,226 | 0.31 |
| `ls -lR` again | 371; 336; 360 | 2,016; 1,910; 1,967 | 0.18 |
| `find` | 234; 212; 207 | 306; 256; 265 | 0.80 |
| `du` | 346; 379; 344 | 646; 561; 588 | 0.59 |
| Python import | 526; 535; 489 | 1,022; 883; 984 | 0.53 |
| Python import again | 340; 308; 320 | 710; 625; 692 | 0.46 |
| `cp -a` | 8,759; 8,737; 7,457 | 11,526; 9,273; 10,402 | 0.84 |
| `rm -r` | 1,632; 1,552; 1,551 | 4,370; 3,302; 3,902 | 0.40 |

### NFS with kernel clients, and failovers

From a machine with other load. Build 73ab6f3 (a) had a cache of lookups that was [removed](nfs-benchmarks.md#why-it-is-off-by-default).
Round trips of Linux 6.1 in an emulated guest, and the times of one run each (a):

| Task | reelfs | NFS-Ganesha |
|---|---|---|
| Publish 200 frames of 1,000 bytes | 801 in 4.5 s | 1,601 in 4.3 s |
| `tar x` of 1,501 entries, 53 MB | 8,933 in **24.3 s** | 11,766 in 14.6 s |
| `ls -lR` of them, after a remount | 292 in 0.4 s | 292 in 0.5 s |
| `rm -r` of them | 1,787 in 3.4 s | 4,506 in 5.1 s |

The longest call through a [failover](../../docs/nfs-failover.md#tests), without an error or a wrong answer:

| Clients | Kill | Pause | Partition | Goal |
|---|---|---|---|---|
| Two kernel clients, floating addresses; three builds | 212; 219; 235 | 1,245; 877; 842 | 404; 790; 589 | 2,000: met |
| Two kernel clients, HAProxy; two builds | 424; 233 | 1,071; 1,671 | 1,840; 1,404 | 2,000: met |
| 3,000 sessions on one address, `measure-storm FAULT --rate 10000` (a) | 649 | 1,149 | 1,148 | Floor of 3,000 met; **1,000 only for a kill** |

## 9b6ee5d against 0.2.0 on a busy host

These tables are of build 9b6ee5d on Linux 6.18, which alternated with 0.2.0 and [the peers](release-figures.md#against-other-file-systems).
**The host was very busy:** in rounds of 150 to 240 s, the virtual CPUs waited 5, 31 and 302 s with 0.2.0, and 16, 509 and 118 s with 9b6ee5d.
One build's runs differ up to 4.7 times, so the ratio of the best runs is the better estimate, and **no verdict is confirmed by the medians**.
[Earlier builds](one-machine.md#9b7cbf9-and-d492907-against-020) ran on a quieter host.

Through the client library, the floor is no loss of throughput beyond the noise:

| Command | Figure | 0.2.0 | 9b6ee5d | Ratio: medians; best runs |
|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 6` | Files/s | 303,767; 319,255; 220,608 | 253,057; 170,118; 303,574 | 0.83; 0.95 |
| | Server CPU per file, us | 59.0; 57.0; 63.8 | 63.0; 61.9; 52.3 | 1.05; 0.92 |
| | Longest stall | 1,651; 215; 169 | 361; 256; 170 | 1.19; 1.00 |
| `hot-publish --sessions 8000 --duration 5` | Frames/s | 72,294; 71,842; 50,323 | 57,620; 48,190; 72,803 | 0.80; 1.01 |
| | Longest stall | 348; 451; 357 | 490; 382; 429 | 1.20; 1.10 |
| `move --sessions 2000 --duration 6` | Moves/s | 39,748; 41,387; 24,135 | 29,436; 26,036; 41,872 | 0.74; 1.01 |
| `peak --sessions 4000 --duration 6` | Operations/s | 597,571; 619,984; 275,550 | 491,967; 344,397; 601,303 | 0.82; 0.97 |
| | Server CPU per operation, us | 24.7; 23.9; 33.5 | 27.9; 30.9; 23.3 | 1.13; 0.98 |

Operations per second of `posix:NAME --seconds 3`, with 8 mounts and 64 threads. The first round was the best of both builds.

| Workload | 0.2.0 | 9b6ee5d | Ratio: medians; first round | CephFS | GlusterFS | Against the peer: medians; first round |
|---|---|---|---|---|---|---|
| `create_shared` | 6,338; 5,596; 3,728 | 6,893; 1,994; 2,670 | 0.48; 1.09 | 675; 817 | 1,614; 863; 1,828 | **1.7**; 4.3 |
| `rename_cross_directory` | 3,942; 2,554; 1,685 | 3,713; 795; 998 | 0.39; 0.94 | 1,457; 1,609 | 1,821; 1,055; 2,109 | **0.5**; 2.0, and [**1.8**](mount-requests.md#renames) against its best run |
| `publish_frame:4` | 2,836; 2,399; 1,673 | 3,001; 978; 1,104 | 0.46; 1.06 | 277; 302 | 670; 357; 725 | **1.6**; 4.5 |
| `stat` | 114,500; 98,681; 71,592 | 252,154; 57,910; 92,056 | 0.93; 2.20 | 27,869; 28,087 | Not run | **3.3**; 9.0 |
| `list_directory` | 107,612; 101,285; 51,163 | 70,941; 29,662; 47,942 | 0.47; **0.66** | 25,633; 16,785 | Not run | [**Missed: 2.3; 2.8**](mount-requests.md#listings) |

## fc62adc against 0.3.0 on a busy host

Build fc62adc alternated with 0.3.0 (1634120) three times. In rounds of 74 to 90 s, the virtual CPUs together waited 8 to 26 s for the host.
Two rounds of 0.3.0 reached a time limit of 90 s before their mount figures, so **the ratios for mounts rest on one run of 0.3.0**.

| Operations per second | 0.3.0 | fc62adc | Ratio of medians |
|---|---|---|---|
| `peak --sessions 1000 --duration 4` | 137,299; 128,474; 156,266 | 193,005; 142,979; 111,424 | 1.04, within the noise |
| `peak --protocol nfs --nfs-options handles --sessions 256 --duration 3` | 36,363; 28,028; 19,336 | 39,413; 27,850; 27,665 | 0.99, within the noise |
| `posix:create_shared` | 4,325 | 3,953; 1,940; 3,452 | 0.80 |
| `posix:stat` | 146,097 | 36,141; 26,949; 32,753 | 0.22 |
| `posix:rename_cross_directory` | 3,059 | 1,439; 1,046; 1,253 | 0.41 |
| `posix:publish_frame:4` | 2,318 | 1,386; 1,261; 828 | 0.54 |
| `posix:publish_frame:8192` | 72 | 37; 42; 26 | 0.51 |
| `posix:list_directory` | 40,877 | 2,179; 5,467; 15,463 | 0.13 |

The `posix` workloads ran in one command, with `--seconds 2`.

## 566f4c6 against 0.3.0

Build 566f4c6 alternated with 0.3.0 (1634120) three times. In rounds of 42 s, the virtual CPUs together waited 4 to 13 s for the host.
The `posix` workloads ran in separate rounds of 30 s, as one command with `--seconds 2`, and waited up to 2 s.

| Command | Figure | 0.3.0 | 566f4c6 | Ratio of medians |
|---|---|---|---|---|
| `farm --sessions 32 --rate 842 --move-rate 0 --directory-count 16 --warm-up 2 --duration 5` | Call p50 | 0.54; 0.67; 0.66 | 1.28; 1.33; 1.42 | 2.00 |
| | Call p99 | 2.8; 3.1; 3.1 | 4.2; 4.5; 4.4 | 1.42 |
| | Mount CPU per call, us | 270; 317; 319 | 602; 607; 624 | 1.92 |
| `render --protocol mount --sessions 16 --duration 4` | Tasks/s | 128.2; 110.5; 122.5 | 45.2; 42.5; 44.8 | 0.37 |
| `stream --protocol mount --sessions 2 --duration 3` | 32 MiB frames/s | 18.3; 20.0; 20.7 | 21.3; 19.3; 20.0 | 1.00, within the noise |
| `hot-create --sessions 2000 --duration 4` | Files/s | 234,685; 245,762; 269,371 | 187,922; 241,168; 251,005 | 0.98, within the noise |
| `peak --protocol nfs --nfs-options handles --sessions 256 --duration 3` | Operations/s | 80,061; 96,371; 92,777 | 66,359; 73,464; 79,895 | 0.79 |
| `hot-publish` with the same options | Frames/s | 14,756; 16,222; 16,489 | 13,106; 12,127; 12,883 | 0.79 |
| `posix:create_shared` | Operations/s | 6,838; 6,289; 6,375 | 6,450; 5,682; 5,863 | 0.92 |
| `posix:stat` | Operations/s | 198,442; 153,938; 188,206 | 57,086; 49,825; 52,694 | 0.28 |
| `posix:list_directory` | Operations/s | 70,082; 63,588; 70,553 | 37,008; 32,810; 29,636 | 0.47 |
| `posix:rename_cross_directory` | Operations/s | 3,787; 3,279; 3,840 | 3,541; 3,599; 3,510 | 0.94, within the noise |
| `posix:publish_frame:4` | Operations/s | 2,887; 2,438; 2,831 | 2,779; 2,665; 2,729 | 0.96, within the noise |

## a2c3cf1 against 0.3.0

Three alternating rounds of three commands of [the comparison with 0.3.0](release-figures.md#against-030). In rounds of 22 to 23 s, the virtual CPUs together waited at most 1.4 s for the host.

| Figure | 0.3.0 | a2c3cf1 | Ratio of medians |
|---|---|---|---|
| `render`, tasks/s | 130.8; 143.3; 134.3 | 48.8; 49.5; 50.0 | 0.37 |
| `hot-create`, files/s | 268,851; 282,156; 271,443 | 272,673; 282,703; 272,605 | 1.00 |
| `hot-publish` over NFS, frames/s | 17,529; 18,779; 17,708 | 14,795; 14,370; 14,259 | 0.81 |
