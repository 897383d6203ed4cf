# The figures of releases 0.2.0 to 0.4.0

This was the benchmark page of release 0.4.0. [The present page](../../docs/benchmarks.md) keeps the latest figure of each kind. `task` on release 0.4.0 has [its own entry](task-baseline.md).

Every figure is with three durable copies and TLS, and every answer is verified. [`reelfs bench`](../../docs/bench.md) describes the
workloads. A cell with several figures lists every run, in order. Latencies are in milliseconds.

## One machine

A virtual machine that ran nothing else, with 32 AMD EPYC cores. It ran three nodes with default options, and the clients. Builds are
from `make build`. Sessions of the client library share the connections of 8 event loops; each mount and NFS session has its own. No run of
`reelfs bench` below had an error or a wrong answer. Runs of 2 to 12 s include the first splits of a hot directory and little
compaction, so they do not show what a long run sustains.

**Only [Against 0.3.0](#against-030) and [Against 0.2.0](#against-020) measure code newer than release 0.2.0.** The other figures under "One machine" are of that release, on Linux 6.18:
build bc226a8, or the earlier build that a section names.

Each command is an argument list for `scripts/benchmark`, which builds reelfs and starts a new cluster:

```sh
scripts/benchmark peak --sessions 4000 --duration 10
FAULT=kill FAULT_DELAY=6 scripts/benchmark hot-create --sessions 8000 --duration 12
```

### Against 0.3.0

Build fd045a4 alternated with 0.3.0 (1634120) three times. In rounds of 71 to 75 s, the virtual CPUs together waited 6 to 25 s for the host, and 46 s in the second round of fd045a4.
The `posix` workloads ran as one command with `--seconds 2`.

| Command | Figure | 0.3.0 | fd045a4 | Ratio of medians |
|---|---|---|---|---|
| `farm --sessions 32 --rate 842 --move-rate 0 --directory-count 16 --warm-up 2 --duration 5` | Call p99 | 3.0; 3.2; 2.9 | 4.2; 4.4; 4.1 | 1.42 |
| `render --protocol mount --sessions 16 --duration 4` | Tasks/s | 109.2; 101.5; 113.2 | 44.8; 37.2; 46.2 | 0.41 |
| `stream --protocol mount --sessions 2 --duration 3` | 32 MiB frames/s | 17.3; 20.0; 21.3 | 21.3; 21.0; 21.0 | 1.05, within the noise |
| `hot-create --sessions 2000 --duration 4` | Files/s | 245,240; 265,654; 285,124 | 262,964; 264,087; 286,089 | 0.99, within the noise |
| `peak --protocol nfs --nfs-options handles --sessions 256 --duration 3` | Operations/s | 74,192; 74,525; 85,278 | 81,245; 51,641; 80,191 | 1.08, within the noise |
| `hot-publish` with the same options | Frames/s | 14,256; 16,680; 16,999 | 12,866; 11,164; 13,180 | 0.77 |
| `posix:create_shared` | Operations/s | 5,703; 6,175; 6,270 | 5,864; 5,624; 5,922 | 0.95, within the noise |
| `posix:stat` | Operations/s | 172,080; 174,231; 192,811 | 49,939; 50,481; 57,494 | 0.29 |
| `posix:list_directory` | Operations/s | 65,331; 65,838; 66,785 | 25,469; 31,463; 30,291 | 0.46 |
| `posix:rename_cross_directory` | Operations/s | 3,135; 3,295; 3,591 | 2,898; 3,335; 3,536 | 1.01, within the noise |
| `posix:publish_frame:4` | Operations/s | 2,609; 2,515; 2,703 | 2,111; 2,448; 2,583 | 0.94, within the noise |

### Against 0.2.0

Build 9b7cbf9 alternated with 0.2.0 (36108cc). In rounds of 110 to 140 s, the virtual CPUs together waited 7, 17 and 31 s for the host
with 0.2.0, and 2, 3 and **82 s** with 9b7cbf9, whose third run is therefore slow. Verdicts are on the medians.
[The journal](one-machine.md#c457f80-against-020) has a second comparison, and `tar x` and `cp -a` on a loaded machine.

`farm --sessions 32 --rate 842 --move-rate 0 --directory-count 16 --warm-up 5 --duration 8` is 32 mounts at a worker's peak rate. It ran in its own
network namespace, so the packets include the servers'. The load generator was that of 9b7cbf9, with `--mount-executable` for 0.2.0.

| Figure | 0.2.0 | 9b7cbf9 | Ratio | Verdict |
|---|---|---|---|---|
| Packets per call | 19.7; 19.8; 19.3 | 4.37; 4.34; 4.40 | 0.22 | **Floor only**: the floor is CephFS's 6.8, measured separately, and the goal is 3.4 |
| Requests per mount and second | 81.3; 81.1; 80.7 | 14.3; 14.4; 14.9 | 0.18 | |
| Mount CPU per call, us | 2,337; 2,364; 2,321 | 354; 278; 426 | 0.15 | |
| Server CPU per call, us | 2,483; 2,529; 2,352 | 413; 317; 491 | 0.17 | |
| Call p50 | 1.18; 1.26; 1.10 | 0.69; 0.50; 0.83 | 0.58 | |
| Call p99 | 4.9; 5.6; 4.6 | 3.7; 2.8; 5.5 | 0.75 | |

Each second, a mount still sends 4.4 creates, 4.4 lookups, 1.9 lease renewals, 1.4 `getattr` requests and 1.3 listings.

The next two tables are of build 8f72b33, which alternated with 0.2.0, both without link-time optimization. In rounds of 75 s, the virtual CPUs
waited 1 to 8 s. Through the client library, the floor is no loss of throughput beyond the noise:

| Command | Figure | 0.2.0 | 8f72b33 | Ratio |
|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 6` | Files/s | 278,701; 305,912; 301,886 | 281,596; 283,261; 287,160 | 0.94 |
| `hot-publish --sessions 8000 --duration 5` | Frames/s | 72,612; 67,423; 73,373 | 72,111; 69,640; 69,351 | 0.96 |
| | p99 | 254; 250; 295 | 365; 414; 471 | **1.63** |
| `move --sessions 2000 --duration 6` | Moves/s | 40,824; 37,604; 40,938 | 39,615; 40,431; 36,938 | 0.97 |
| `peak --sessions 4000 --duration 6` | Operations/s | 638,220; 549,804; 647,257 | 640,757; 664,047; 568,566 | 1.00 |

On five nodes, [five metadata voters](../design/five-voters.md#cost) have 0.87 times the `hot-create` rate of three, and 0.80 times the `peak` rate.

Operations per second of `posix:NAME --seconds 3`, with 8 mounts and 64 threads. The last column is from
[a comparison of 9b6ee5d](one-machine.md#9b6ee5d-against-020-on-a-busy-host) in which **only the first round had a quiet host**.

| Workload | 0.2.0 | 8f72b33 | Ratio | Against the better peer: medians; first round |
|---|---|---|---|---|
| `create_shared` | 7,026; 6,735; 7,647 | 6,771; 6,489; 6,463 | 0.92 | 1.7; 4.3 |
| `rename_cross_directory` | 4,057; 3,820; 4,372 | 3,820; 3,668; 3,437 | 0.90 | [**0.5; 2.0**](mount-requests.md#renames) |
| `publish_frame:4` | 3,379; 3,238; 3,383 | 2,844; 2,722; 2,316 | **0.81** | 1.6; 4.5 |
| `stat` | 126,774; 117,758; 130,137 | 236,560; 210,593; 220,041 | 1.74 | 3.3; 9.0 |
| `list_directory` | 108,781; 104,305; 107,401 | 72,885; 69,963; 70,266 | **0.65** | [**Missed: 2.3; 2.8**](mount-requests.md#listings) |

MooseFS ran `publish_frame:4` at 1,080; 372; 506. The workload `commands` in that comparison, in milliseconds for 1,501 entries:

| | 0.2.0 | 9b6ee5d | CephFS, first round only |
|---|---|---|---|
| `tar x` | 5,168; 5,719; 7,389 | 5,496; 10,838; 7,338 | 6,394 |
| `cp -a` | 6,487; 6,733; 9,233 | 7,739; 14,716; 9,280 | 10,736 |
| `ls -lR` | 502; 493; 608 | 589; 930; 718 | 2,195 |
| `find` | 149; 159; 195 | 241; 490; 291 | 259 |
| `du` | 278; 269; 325 | 391; 773; 458 | 564 |
| `rm -r` | 1,415; 1,318; 1,949 | 1,873; 3,170; 2,065 | 3,732 |

For changes the floor is 2 x the better peer, and the goal 5 x. For reads they are 5 x and 10 x CephFS. The kernel allows a mount one rename between
directories at a time, so that rate is the inverse of a durable rename's latency.

At 170 `stat` calls per second, 9 deep and with one name in six absent, a mount used 68, 54 and 73 us per call, or 1.2% of a core. The floor is 3%, and
0.2.0 used 472, 398 and 411 us.

### Goals

Release 0.2.0. The floor is what a studio of 9,500 clients needs, and the verdict is on the median. In the three rounds of about 280 s, the
virtual CPUs together waited 34, 5 and 7 s for the host.

| Command | Figure | Runs | Floor | Goal | Verdict |
|---|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 6` | Files/s | 319,440; 277,537; 299,717 | 40,000 | 160,000 | Goal met |
| | Longest wait | 156; 474; 1,370 | | | |
| | Server CPU per file, us | 56.7; 64.6; 59.4 | | 60 | Goal met, **except in one run** |
| `hot-create --sessions 8000 --duration 12`, with `FAULT=kill FAULT_DELAY=6` | Files/s in the first 5 s | 323,000; 327,000; 318,000 | 40,000 | 160,000 | Goal met |
| | Files/s in the last 5 s, on two nodes | 152,000; 167,000; 186,000 | 40,000 | 160,000 | Goal met, **except in one run** |
| | Longest wait | 2,071; 1,506; 977 | 2,000 | 1,000 | **Floor only, and one run missed it** |
| `hot-create --sessions 8000 --duration 4 --rate 40000` | Longest wait, the split included | 14; 22; 22 | 100 | | Floor met |
| `hot-create --sessions 3000 --duration 5 --protocol nfs` | Files/s | 75,712; 79,792; 78,231 | 40,000 | | Floor met |
| `hot-create --sessions 1 --duration 2` | p50 | 0.44; 0.41; 0.54 | | | |
| `hot-publish --sessions 8000 --duration 5` | Frames/s | 70,218; 74,033; 70,740 | 20,000 | 50,000 | Goal met |
| | Slowest publish | 511; 370; 510 | | | |
| `hot-publish --sessions 1 --duration 2` | p50 | 1.4; 1.3; 1.7 | | | |
| `move --sessions 2000 --duration 6` | Moves/s | 36,433; 44,269; 41,836 | 1,000 | 20,000 | Goal met |
| | Slowest move | 537; 339; 324 | | | |
| `peak --sessions 4000 --duration 6` | Operations/s | 581,535; 648,157; 618,762 | | | |
| | Server CPU per operation, us | 25.3; 23.1; 23.9 | | 20 | [**Missed**](metadata-cpu-and-tail.md#cpu) |
| `peak --sessions 9500 --rate 250000 --duration 60` | Operations/s | 249,957; 249,954; 249,955 | | | |
| | Publish p50 | 7.2; 6.0; 5.7 | | | |
| | Publish p99 | 21; 15; 13 | 50 | about 4 | [**Floor only**](metadata-cpu-and-tail.md#why-the-publish-p99-is-not-4-ms) |
| | Publish p99.9 | 47; 139; 19 | | | |
| | Longest stall | 101; 422; 85 | | | |
| `peak --sessions 9500 --rate 250000 --duration 12`, with `FAULT=kill FAULT_DELAY=3` | Operations/s | 249,685; 249,683; 249,715 | | | |
| | Worst publish p99.9 of ten seconds | 60; 164; 68 | | | |
| | Longest stall | 113; 111; 100 | 2,000 | 1,000 | Goal met |
| The same with `FAULT=pause` | Operations/s | 249,696; 249,698; 249,676 | | | |
| | Worst publish p99.9 of ten seconds | 803; 877; 934 | | | |
| | Longest stall | 782; 800; 781 | 2,000 | 1,000 | Goal met |
| The same with `FAULT=partition` | Operations/s | 249,723; 249,699; 249,708 | | | |
| | Worst publish p99.9 of ten seconds | 975; 893; 934 | | | |
| | Longest stall | 774; 782; 777 | 2,000 | 1,000 | Goal met |

A stall is the wait for one call, and a publish is several calls. A pause or partition lasts 5 s. In the runs of 60 s, 0, 2 and
0 of the seconds had a publish p99 above 100, which is [not explained](metadata-cpu-and-tail.md#the-slow-seconds).
[The journal](one-machine.md#two-tails) has more runs of `hot-create` with a kill, and runs of 8 s at 250,000/s,
**one of which had an operation p99 of 852**.

In every run with a fault, only the shards that the failed node led changed their leader.

### Large directories and moves

Builds of 0.2.0 up to b7b46ba, with idle-priority compilers running. `hot-create --sessions 8000 --duration 5`:

| `directory_partition_limit` | Files/s | Cores of each node, in the last run |
|---|---|---|
| 1, no splitting | 43,549; 37,442; 36,638 | 1.14, 1.69, 1.02 |
| 64 | 188,711; 192,299; 234,034 | 4.48, 4.58, 4.62 |

Each of these ran once beside the [history recorder](../../docs/testing.md#recording-a-history-on-any-cluster), whose workloads have
their own directories. No history had a violation, and `fsck` was clean after each.

| `reelfs bench` | Node 1 | Result | Longest wait |
|---|---|---|---|
| `hot-create --sessions 8000 --rate 40000 --duration 12` | Killed | At least 39,700 files in every second | 35 at the split, 135 at the kill |
| `hot-publish --sessions 8000 --duration 6` | Running | 28,356/s with derived and 28,404/s with unrelated temporary names | 779 |
| `move --sessions 2000 --duration 10` | Killed | 28,153 moves/s, and 1,236/s refused as loops | 1,589 |
| `render --sessions 200 --rate 50 --move-rate 1100 --duration 10` | Killed | 1,099 moves/s of the shots that receive the frames | 203 for a move |

One directory was filled, listed, moved and emptied once, with build 10135bf, by a program on the client library with its cache off. The
program and three nodes with `cache_size_mib = 256` shared six busy cores. No server used more than 446 MiB.

| | 1 million entries | 10 million entries | A small directory |
|---|---|---|---|
| Whole listing, and the client's peak memory | 5.4 s, 34 MiB | 31.5 s, 44 MiB | |
| `stat` just after the last create | 1.17 | 0.67 | 0.17 to 0.21 |
| `stat` 25 s later | 0.26 | 0.22 | 0.21 to 0.22 |
| A page of 100 entries | 0.34 | 0.39 | 0.37 to 0.39 |
| Move to another parent | 2.98 | 2.57 | 2.32 to 2.74, empty |
| Removing every entry, and then the directory | | 892 s, and 9 ms | |

### Against `baseline`

Release 0.2.0. `baseline`, commit ab1abcf, is the first commit that builds and runs the main job. Its `render` and `peak` alternated with the runs in
[Goals](#goals), and its `posix` workloads with those of the next section.

![Median rates as multiples of the baseline](baseline-speedup.svg)

| Command | Figure | `baseline` | bc226a8 | Ratio of medians |
|---|---|---|---|---|
| `render --sessions 500 --duration 8` | Tasks/s | 711; 704; 687 | 923; 935; 967 | 1.33 |
| | Publish p99 | 180; 205; 193 | 109; 90; 96 | 0.50 |
| | Longest stall | 612; 552; 600 | 262; 269; 266 | 0.44 |
| `peak --sessions 4000 --duration 6` | Operations/s | 374,051; 384,515; 334,995 | In [Goals](#goals) | 1.65 |
| | Server CPU per operation, us | 37.3; 36.3; 41.3 | In [Goals](#goals) | 0.64 |
| | Publish p50 | 31; 28; 36 | 18; 15; 13 | 0.48 |
| | Publish p99 | 52; 55; 56 | 42; 86; 41 | 0.76 |
| | Longest stall | 146; 150; 153 | 114; 244; 105 | 0.76 |
| `posix:create_shared` | Operations/s | 3,279; 3,342; 3,165 | In the next section | 1.75 |
| `posix:create_private` | Operations/s | 15,709; 16,582; 15,706 | In the next section | 1.33 |
| `posix:rename_cross_directory` | Operations/s | 1,676; 1,649; 1,689 | In the next section | 1.62 |
| `posix:publish_frame:4` | Operations/s | 1,203; 1,296; 1,299 | In the next section | 1.67 |
| `posix:stat` | Operations/s | 79,650; 88,642; 81,926 | In the next section | 1.29 |
| `posix:list_directory` | Operations/s | 36,758; 37,752; 38,540 | In the next section | 2.55 |

`render` and `peak` are closed loops here, so their latencies are those of a saturated cluster. Each build ran its own
`reelfs bench`, and the publishes of `peak` have 125 sessions in `baseline` and 1,000 in bc226a8, which can favor the latter.

### Against other file systems

Operations per second of release 0.2.0, with 8 mounts and 64 threads, in three alternating rounds. Each file system ran its workloads on one
cluster, in the order of the table. The peers' script needs root, and takes `cephfs`, `glusterfs` or `moosefs`.
**This virtual machine had a busy host.** Its CPUs waited 50, 36 and 29 s in 80 s of reelfs, and 134, 56 and 79 s in 230 s of the
others. [On a quieter host](one-machine.md#bc226a8-against-54a4993), the medians of reelfs were 1.2 to 1.7 times as high.

```sh
scripts/benchmark posix:create_shared,stat --seconds 3
scripts/peers/benchmark cephfs posix:create_shared,stat --seconds 3
```

| | reelfs | CephFS | GlusterFS | MooseFS | Target | Verdict on the medians |
|---|---|---|---|---|---|---|
| `create_shared` | 4,944; 5,726; 6,103 | 632; 27; 630 | 1,229; 1,433; 1,169 | 9,664; 10,981; 11,239 | Floor: the better of CephFS and GlusterFS. Goal: 2 x that | Goal met: 4.7 x |
| `create_private` | 20,050; 20,888; 24,366 | 3,446; 3,643; 2,707 | 2,072; 2,358; 2,357 | Not run | The same | Goal met: 6.1 x |
| `rename_cross_directory` | 2,275; 2,723; 3,313 | 960; 1,008; 976 | 1,276; 1,579; 1,435 | Not run | The same | [**Floor only**](mount-speed.md#where-the-time-goes): 1.9 x |
| `publish_frame:4` | 1,867; 2,197; 2,161 | 216; 228; 265 | 457; 509; 539 | 1,021; 1,205; 1,482 | The same, and 2 x MooseFS | Goal met: 4.2 x. [**Missed**](mount-speed.md#the-lookups-before-a-create-or-a-rename) for MooseFS: 1.8 x |
| `stat` | 94,239; 105,910; 106,349 | 22,312; 22,288; 20,045 | Not run | Not run | Floor: 2 x CephFS. Goal: 10 x | [**Floor only**](mount-speed.md#the-roofline-of-stat): 4.8 x |
| `list_directory` | 91,850; 96,437; 98,454 | 19,814; 21,235; 19,755 | Not run | Not run | The same | [**Floor only**](mount-speed.md#the-roofline-of-stat): 4.9 x |
| `publish_frame:8192` | 72; 84; 80 | Not run | 89; 89; 72 | 33; 34; 35 | Floor: the best peer | [**Missed**](file-data-speed.md): 0.90 x |
| `read_frame` | 466; 538; 483 | Not run | 315; 361; 353 | 496; 579; 567 | The same | [**Missed**](file-data-speed.md): 0.85 x |

CephFS is the only peer with a coherent cache. It had three active metadata servers, its worse setting for renames and
shared creates. No peer syncs a create before it replies, and MooseFS keeps one copy of its metadata.

The workload `commands` of the same scripts, in only two alternating rounds, in milliseconds for a tree of 1,501 entries:

| | reelfs | CephFS | Ratio of means |
|---|---|---|---|
| `tar x` | 7,117; 5,832 | 7,026; 5,486 | 1.03, within the noise |
| `ls -lR` | 726; 727 | 2,091; 2,302 | 0.33 |
| `ls -lR` again | 364; 325 | 1,615; 2,084 | 0.19 |
| `find` | 198; 232 | 271; 304 | 0.75 |
| `du` | 317; 443 | 494; 519 | 0.75 |
| Python import | 557; 459 | 713; 914 | 0.62 |
| Python import again | 327; 301 | 516; 620 | 0.55 |
| `cp -a` | 8,631; 8,435 | 9,172; 9,021 | 0.94 |
| `rm -r` | 1,791; 1,674 | 4,503; 3,978 | 0.41 |

### Recalling a lease

`recall --sessions 8000 --duration 16`, with build 75fbd58 of 0.2.0. A directory moves into a parent on which the
sessions hold a lease, and out again. Each run has 5 or 6 such pairs of moves, and had no error.

| Fault | p50 of a pair | Slowest pair | Slowest lookup of a running session |
|---|---|---|---|
| Half of the holders, in a second process, are stopped for 1.2 s at a time | 17; 19; 17 | 706; 697; 714 | 39; 40; 36 |
| One node is killed | 21; 18; 20 | 1,631; 1,138; 699 | 36; 31; 33 |

### NFS

Three nodes against one unreplicated NFS-Ganesha 4.3 on the same disk, with the same client, at build 32c8da1 of 0.2.0. Only
[the third round](one-machine.md#earlier-builds) had a quiet host. NFS-Ganesha needs root and the packages `nfs-ganesha` and `nfs-ganesha-vfs`.

```sh
scripts/benchmark render --protocol nfs --nfs-options handles --sessions 128 --duration 4
SERVER=ganesha scripts/benchmark render --protocol nfs --nfs-options handles --sessions 128 --duration 4
```

| Workload | Sessions | reelfs, per second | NFS-Ganesha, per second | Ratio of medians; the goal is 2 |
|---|---|---|---|---|
| `render` | 128 | 209; 237; 305 | 128; 148; 144 | [**1.6**](nfs-benchmarks.md#what-remains), and 2.1 in the third round |
| `peak` | 256 | 71,794; 73,217; 96,253 | 21,078; 17,363; 17,968 | 4.1 |
| `hot-create` | 256 | 28,427; 30,083; 39,252 | 4,487; 5,113; 4,952 | 6.1 |
| `hot-publish` | 256 | 13,323; 12,825; 16,960 | 1,642; 1,321; 1,355 | 9.8 |

With few sessions, latency decides, and each OPEN and CLOSE of reelfs is a replicated commit.

[Benchmarks over NFS](nfs-benchmarks.md) has the other runs and the profile. Kernel clients and NFS failovers were timed only with
[earlier builds](one-machine.md#nfs-with-kernel-clients-and-failovers), where `tar x` took 1.7 times as long as on NFS-Ganesha,
and the longest call through a failover 0.2 to 1.8 s. This build has only [noisy comparisons](nfs-reads.md#against-nfs-ganesha), which do not show that it meets either floor.

### Failover storms and overload

Builds of 0.2.0 up to c73b14d, beside compilers and other clusters. [`storm`](../../docs/bench.md#on-a-new-local-cluster) put 3,000 sessions on one node
of three, each with its own connection, an open file and locks, at 4,000 operations/s. No handle or lock was lost, nothing ran
twice, and no shard that the failed node did not lead had an election.

| Fault | Longest wait for one call | Floor | Goal | Verdict |
|---|---|---|---|---|
| Kill | 786; 251; 257; 189 | 3,000 | 1,000 | Goal met |
| Pause | 717; 850; 686 | 3,000 | 1,000 | Goal met |
| Partition | 768; 581 | 3,000 | 1,000 | Goal met |

Asked by 30,000 sessions for twice the rate of a closed loop, three nodes with one metadata lane each served 70% and 123% of that
rate in two runs of `peak`, in at most 264 MiB per node and without an election. [The journal](failover-storms.md)
has all runs.

### File data

Build 7dcc705 on 13 servers, and otherwise also builds shortly before it, with 8+4 erasure coding. [The journal](data-floors.md) has the methods and the rooflines.
The first four tables are from 12 or 13 servers and 6 clients on **separate machines** with 8 cores and one disk, whose traffic passes through user-space
tunnels. Speeds vary between such machines by a factor of two.

One TCP stream carried 73, 80 and 197 MB/s to three servers, and streams to all 13 carried 663 MB/s together.

| One stream through a mount | `reelfs bench` with `--sessions 1` | MB/s |
|---|---|---|
| Frames of 32 MiB | `stream` | 184; 148; 133 |
| 256 MiB | `stream --frame-size 256MiB` | 250; 280; 318 |
| 1 GiB, one frame per run | `stream --frame-size 1GiB` | 377; 319; 306 |
| Playback of 50 MB frames | `playback` | 259; 200; 278 |

Each exceeds the mean rate of one TCP stream. The medians are 22 to 48% of what the client can send to all servers, which **misses** the floor of 70%.

| 36 streams of 32 MiB frames with `fsync` on 12 servers, MiB/s | Write | Read |
|---|---|---|
| reelfs | 1,298; 1,169; 1,223 | 1,734; 1,939; 1,602 |
| MooseFS with three copies | 314; 549; 255 | 1,371; 1,525; 1,533 |
| Plain TCP from the servers' memory | | 1,807; 1,617; 1,839 |

Reads are at the limit of the network. In one run on other machines, reelfs wrote at 1.9 times the rate of MooseFS, and read at **0.95** times.

| `render --protocol mount --sessions 48 --tile-reads 100`, one run each, p50 / p99 | Tasks | 20 textures | 100 tiles | Publish |
|---|---|---|---|---|
| `--frame-size 32MiB --rate 4` | 82 | 705 / 1,989 | 512 / 973 | 260 / 608 |
| `--frame-size 256MiB --rate 1.25` | 18 | 1,180 / 2,270 | 631 / 1,085 | 885 / 1,494 |

These are the first tasks of new mounts. With their launch and their wait for a free mount, they took 3.2 and 4.9 s at the median.

| Publish p99 of `farm --sessions 594 --rate 15600`, in alternating intervals of 7 s | 12 servers | 13 servers |
|---|---|---|
| Alone | 183; 82; 93 | 151; 84; 54 |
| Beside 352 MiB/s of 32 MiB frames | 305; 151; 334 | 219; 149; 74 |
| Beside the same bursts of plain TCP, without any file system | 241; 603; 332 | |
| During the rebuild of one machine, two consecutive intervals | | 373; 244 |

The floor is a rise by at most half. **Streams miss it**, with 3.3 and 1.8 times at the median, **and so does the rebuild**, with 2.9 to 4.4 times.
In the simulation, which models hard disks but no shared links, the p99 stays at 4.9 ms beside streams to hard disks and beside their rebuild.

All peers also ran with 12 storage servers on **one overloaded machine**, at a load average of 58 to 90, in two alternating rounds of
`posix:publish_frame:32768,read_frame --seconds 2 --threads 32`. The peers' scripts were edited for that count, and kept three copies.

| Frames/s | reelfs | MooseFS | GlusterFS | CephFS |
|---|---|---|---|---|
| Written, 32 MiB | 36; 35 | 70; 20 | 20; 18 | 13; 15 |
| Read, 8 MiB | 559; 590 | 588; 627 | 376; 467 | 2.6; 2.6 |

Without a network in between, reads **miss** the floor, at 0.95 times the rate of MooseFS, which does not encrypt. Its first write figure and the reads of CephFS are unexplained.
Three nodes on one machine write this much to their disks, all copies and logs together:

| Through a mount | Times its size | The minimum for disks with 4 KiB pages |
|---|---|---|
| An append of 100 bytes | 184 to 192 | 123 |
| An append of 4 KiB | 16 | 6 |
| Buffered 4 KiB overwrites in a file of 256 MiB | 5 to 8 | 3 |
| 4 KiB overwrites with `O_SYNC`: the first 100, and in a fragmented file | 9.5, and 24 | 6 |

A new node also fills each new log segment with zeros, until it reuses them. That raises the last figure to 30 to 33.

### Growth and repair

Builds of 0.2.0 up to 1b5dbff, with other load at a lower priority and one disk for all nodes. Each row is one run, without an error.

`scripts/measure-growth peak --sessions 3000 --duration 80` gives each node one core, and adds nine nodes to three at 20 s:

| Seconds | 0 to 20 | 20 to 55, while shards move | 60 to 75 | Longest stall |
|---|---|---|---|---|
| Operations/s | 84,000 | 42,000; 25,000 in the worst 5 s | 169,000 | 2,216 |

`scripts/measure-repair NODES 1000 --sessions 100 --rate 100 --frame-space 2GiB --duration 38` kills a node under `render`.
The time starts after `dead_node_timeout_seconds`. The p99 is the median of the p99s of single seconds.

| Nodes | Lost data, MiB | Seconds until healthy | Publish p99 before | During repair | Goal: a rise below 50% |
|---|---|---|---|---|---|
| 4 | 1,145 | 24.6 | 25.3 | 33.8 | Met |
| 4 | 1,173 | 19.9 | 17.2 | 18.9 | Met |
| 6 | 1,341 | 18.6 | 20.7 | 22.3 | Met |
| 12 | 987 | 13.8 | 18.6 | 21.2 | Met |

## The farm on real mounts

48 servers in six racks and 96 client machines with 99 workers each, all virtual machines with 8 cores on shared hosts. Traffic goes through a
user-space tunnel, with a round trip of 2 to 3 ms when idle, and the slowest servers lost up to 2.5 cores to their hosts. The build is 9e079c6 without
link-time optimization. Both builds had default options, and ran alternately on the same machines, for 15 s after a warm-up of 25 s, or 10 s
for 0.2.0. No run had an error or a wrong answer. That build let the kernel cache names, which [the current one does not](../../docs/internals/clients.md#client-cache).

```sh
reelfs bench farm --sessions 9504 --rate 250000 --directory-count 256 --warm-up 25 --duration 15 \
  --echo-address ... --group NAME --process-count 96 --process-index INDEX
```

| Figure | This build | 0.2.0 | Floor |
|---|---|---|---|
| Calls/s served | 250,213; 250,216; 250,216 | 30,523; 28,509; 29,014, still rising | 250,000 |
| Publish p50, from when it was due | 35; 31; 30 | A growing backlog | |
| Publish p99 | 122; 104; 86 | | 150 |
| Publish p99.9 | 207; 231; 123 | | |
| Publish p99, from its first call | 119; 99; 83 | 3,441; 3,768; 3,572 | |
| Echo chain p99 | 68; 54; 41 | 97; 123; 95 | |
| Publish p99 over that | 1.8; 1.9; 2.1 | | 3; the goal of 1.5 is missed |
| Move p99 | 336; 207; 150 | 2,523; 4,981; 4,653 | |
| Longest stall | 668; 316; 207 | 3,037; 4,096; 3,633 | |
| Packets/s that the median server sends | 9,396; 10,107; 10,177 | 21,872; 22,046; 21,455 | |
| Mount CPU per call, us | 327; 328; 320 | 11,898; 12,422; 12,302, with its polling | |

### Faults and overload

**One run** of 120 s on those machines had all faults, 10 s or more apart, and no error or wrong answer.

| Fault | Longest stall, ms | Floor | Lowest calls in one second |
|---|---|---|---|
| Kill, and a restart after 4 s | 1,108 | 2,000 | 249,559 |
| Pause of 3 s | 1,446 | 2,000 | 249,700 |
| Power loss, and a restart after 4 s | 1,195 | 2,000 | 249,292 |
| A rack of 8 cut off for 5 s | 1,303 | 2,000 | 225,450 |
| A stopped mount that had cached 62 shots | 860 | 2,000 | 249,217 |
| Four servers added | 666 | 1,000 | 248,351 |
| All mounts start cold while the hot directory first splits | 2,438 | 1,000 for a split alone | 52,046 |

After every node was killed and restarted, the last waiting call ended within 6 s of the restart; the floor is 10 s. Calls then took up to 3.4 s,
and the backlog was gone after 14 s.

Offered 3,000,000 calls/s for 7 s (`--surge-factor 12 --surge-duration 7`), the cluster served 1,012,000 to 1,085,000 in each second, with a longest
stall of 1,000 ms. One second after the surge, the slowest call took 237 ms.

`peak` with 9,504 sessions and a connection for each was served 210,380 of 250,000 calls/s in one run, which
[misses the floor](farm.md#peak-with-a-connection-per-session).

## The farm over NFS

Six servers with 8 cores, and 1,188 [clients of the load generator](../../docs/bench.md#over-nfs) on six other machines. Their share of the studio's peak is 31,250 calls/s.
**Each row is one run** of 8 to 15 s, without link-time optimization. No run had an error or a wrong answer. 48 servers were not measured.

```sh
reelfs bench farm --protocol nfs --nfs-options OPTIONS --nfs-address ... --sessions 1188 \
  --group NAME --process-count 6 --process-index INDEX
```

| Load | Calls/s | Publish p99, ms; the floor is 150 | Longest stall, ms |
|---|---|---|---|
| `lookupcache=none`, closed loop | **6,282** | **1,147** | 721 |
| `actimeo=1`, closed loop | **10,124** | **795** | 757 |
| `defaults`, closed loop, after 60 s | 35,670 | **655** | 1,090 |
| `defaults` at 12,000/s, while a node is killed | 11,978 | **590** | 1,076 |
| `peak` at 31,250/s | 31,322 | **184** | 317 |

Only [`lookupcache=none`](../../docs/nfs.md#mount-options) keeps a moved directory at one path. [The roofline](nfs-reads.md#roofline) explains why it cannot reach the rate on these machines.

## Separate machines

These figures are of release 0.2.0 or earlier, with three voters, and of sessions that share connections.

48 servers with 8 cores and 48 clients with 4, all virtual machines on shared hosts, at 6f7f7a8. They were the fastest of 50 and 52
in an echo test before the first run. Traffic goes through a user-space tunnel, with a round trip of 2 to 3 ms when idle. At any
time some machines lose up to 2.6 cores to their host, and **they set the tail latencies**. Each client runs one event loop of
`reelfs bench` on [several machines](../../docs/bench.md#several-machines), so about 220 sessions share its connections. The options are the
defaults. A run could overlap the final listing of the previous one. No run below had an error or a wrong answer.

### The studio's peak

`peak --sessions 9500 --rate 250000` ran for 60, 20 and 20 s on one cluster. The runs alternated with those of 54a4993, which had
its own cluster on the same machines and the same number of publish sessions.

| Figure | 6f7f7a8 | 54a4993 | Floor | Verdict |
|---|---|---|---|---|
| Operations/s | 249,994; 250,006; 250,013 | 249,992; 250,020; 249,953 | 250,000 | Rate held |
| Publish p50 | 30; 23; 27 | 29; 29; 26 | | |
| Publish p99 | 96; 75; 80 | 104; 78; 86 | 50 | **Missed** |
| Publish p99.9 | 170; 102; 110 | 182; 479; 109 | | |
| p99 of all operations | 63; 51; 51 | 274; 393; 75 | | |
| Longest stall | 563; 349; 326 | 775; 959; 468 | | |
| p99 of six plain TCP echoes in series, beside the load | 68; 56; 54 | 80; 71; 75 | | |

A publish takes six round trips in series, or eight if its rename spans two shards. The last row is therefore what the loaded
network alone costs, and it exceeds the floor. Before the runs, on all 102 machines and without reelfs, that p99 was 48 when nearly idle and 79 at 3,600
echoes/s per machine. In each run, one node led the shards of 45 to 66% of the slowest 1% of publishes.

### Other workloads on 48 nodes

One run each.

| Workload | Figure | Result | Floor | Goal | Verdict |
|---|---|---|---|---|---|
| `peak --sessions 9500 --warm-up 3 --duration 6` | Operations/s | 401,000 | 250,000 | 1,000,000 | **Floor only** |
| The same with `--sessions 38400` | Operations/s | 1,153,000; 54a4993: 776,000 | | 1,000,000 | Reached with four times the sessions |
| `peak --sessions 9500 --rate 250000 --sessions-per-connection 1 --warm-up 3 --duration 12` | Operations/s | 203,000 | 250,000 | | **Missed** |
| | Publish p50 / p99 | 109 / 926 | | | |
| `render --sessions 960 --rate 80 --duration 20` | Publish p50 / p99 / p99.9 | 58 / 123 / 152 | | | |
| `peak --sessions 9500 --protocol nfs --warm-up 3 --duration 7` | Operations/s | 145,000 | | | **Below 250,000** |
| The same with `--rate 100000` | Operation p50 / p99 | 29 / 279 | | | Rate held |
| | Publish p50 / p99 | 154 / 360 | | | |
| `hot-create --sessions 8000 --rate 165000 --duration 9`, a node killed at 6 s; 32c8da1 on other machines | Files in each second | 163,000 to 166,000 | 40,000 | 160,000 | Goal met |
| | Longest wait | 339 at the split, 118 at the kill | | | |

**With a connection per session and no cache, these machines do not hold the studio's peak.** A gateway then forwards nearly every
request, as it does over NFS, and the median server sent 22,000 packets/s instead of 14,000.

Beside `render`, eight mounts ran a similar task with four threads each for 10 s. They published 1,739 frames of 256 KiB into one directory, with a
p50 of 99 and a p99 of 193, and every frame read back intact.

### Faults at peak load

One run of 100 s at 250,000/s, with `dead_node_timeout_seconds = 15`, on a cluster that held 31 GiB of frames. It served 250,029/s,
with publishes at 32 / 135 / 422, and `fsck` was clean on 4.1 million files afterwards. The table covers the ten seconds after each
fault. An operation's time includes its wait in the load generator: before the first fault, the slowest of each second took 316 to 499.

| Fault | Slowest operation | p99.9 | Publish p99.9 | Seconds until healthy |
|---|---|---|---|---|
| Kill, and a restart after 4 s | 1,032 | 942 | 174 | 7 |
| Power loss, and a restart after 4 s | 1,064 | 770 | 150 | 7 |
| Pause of 3 s | 1,227 | 696 | 455 | 5 |
| A rack of 8 cut off for 5 s | 1,019 | 885 | 647 | 10 |
| A node destroyed, with 24 shard replicas and 1.8 GiB of chunks | 946 | 647 | 852 | 26, of which 15 are the timeout |

The longest stall of any call, moves included, was 1,084: **floor only** (2,000; the goal is 1,000). On 12 nodes and earlier
builds, 3,000 sessions on their own connections to one node were served again within 590, 794 and 738 after a kill, a pause and a
partition.

### Scaling

`peak --warm-up 3 --duration 6`, with one client machine and 800 sessions per node, and the side loads in proportion. One run each. The three
smaller clusters ran at the same time on different machines, and the smallest had the fastest clients.

| | 6 nodes | 12 | 24 | 48 |
|---|---|---|---|---|
| Operations/s | 350,000 | 415,000 | 738,000 | 1,153,000 |
| Kept per node; the floor is 70% | | **59%** | **53%** | **41%** |
| Server CPU per operation, us | 31 | 44 | 47 | 55 |
| Cores per node, lowest to highest | 1.7 to 1.9 | 1.3 to 1.8 | 1.3 to 1.6 | 1.1 to 1.7 |
| Packets that the median node sends per second | 15,000 | 13,000 | 15,000 | 17,000 |
| Most cores that one server lost to its host | 0.8 | 1.4 | 1.7 | 1.8 |
| Longest stall | 242 | 288 | 561 | 357 |

No node is central. With more nodes [fewer requests share a packet](scaling.md), and a closed loop waits for the slowest machine.
[Runs on separate machines](separate-machines.md) has all runs and the open problems.

### Hot reads, growth and repair

Up to 12 servers and always 12 clients, each with 2 cores, at ac9edb8 unless noted, with one metadata lane. One run each, without errors.

| Workload | Figure | 3 nodes | 6 nodes | 12 nodes |
|---|---|---|---|---|
| `hot-read --sessions 32000 --no-cache --walk-paths --texture-size 4KiB` | Reads/s | 18,500 | 30,200 | 41,300 |
| `hot-read --sessions 8000 --texture-size 1MiB` | MiB/s | 728 | 1,390 | 3,329 |
| `peak --sessions 12000`, while nine nodes join three, two runs of 41a64a7 with 7a5e503 and fae12fb | Operations/s | 59,000; 67,000 | | 105,000; 86,000 |
| `hot-create --sessions 8000 --rate 40000`, eight runs of 41a64a7 with 7a5e503 | Longest stall | | | **137 to 631** |
| `move --sessions 2000`, the same build | Moves/s, slowest move | | | 7,100, 1,336 |

**For about 25 s after the nodes joined, the rate was 25 to 30% lower, and the longest stalls were 3.1 and 4.3 s.**

A node is killed under `render` at 2 tasks/s per node. The time includes `dead_node_timeout_seconds = 5`.

| Nodes | Lost data, MiB | Seconds until all copies exist | Median of each second's publish p99, before | During repair |
|---|---|---|---|---|
| 4 | 2,201 | 73 | 84 | 68 |
| 6 | 2,209 | 52 | 57 | 62 |
| 12 | 1,893 | 26 | 60 | 63 |

### 100 million files

Three servers with 8 cores and 32 GiB, each holding every file, with four metadata lanes and the default cache of 1,024 MiB.
`bench fill` created empty files, and `bench random-stat --rate 1000 --sessions 256` looked them up from a client with 4 cores. The build is
ed65e5e. Rows marked (a) are from 6837dcb, on other machines of the same size. Ranges cover the three nodes or repeated runs.

| | 1 million | 10 million | 100 million | Goal | Verdict |
|---|---|---|---|---|---|
| Bytes per file and copy, compacted | 49 | 51 | 50 | 300 | Met |
| Peak memory while loading, MiB | 351 to 362 | 680 to 691 | 929 to 943 | 1,024 | Met; [other loads can exceed it](../../docs/sizing.md#memory) |
| Restart of all nodes with empty page caches, until healthy, s | 2.0 to 2.4 | 3.3 | 2.1 to 3.6 | 10 | Met |
| The same for one node, s (a) | 1.2 | 1.8 | 1.6 | 10 | Met |
| Lookup p99 in the first 10 s after a restart of all nodes | 19; 32 | 27 | **98**; 20; 18; 19 | 2 x that of 1 million | Met in three runs of four |
| Lookup p99 later, with the page cache dropped twice a second | 27; 25 | 25 | 14; 17; 17; 21 | The same | Met |
| Rebuilding a node's 24 replicas on an empty disk, s (a) | 1.9 | 17 | 201 | | |
| `fsck`, s (a) | 2.2 | 24 | 212 | | |

- The lookups' p99 is mostly the delay of these machines, which hides smaller differences. On the machines of (a) it was 12 at 1 million.
- The 98 is from the first restart after loading, with compactions still running.
- **With disks limited to 3,000 operations/s, the p99 at 100 million is 200** in the first 10 s, and 17 to 23 later. The backlog ends after 4 s.
- A rebuild with ed65e5e was stopped unfinished after 267 s, at a peak of 927 MiB.
- `fsck` of 102 million files on one local node took 109 s and 308 MiB.

### 1,000 nodes

Five nodes with two metadata lanes on each of 200 machines with 2 cores, and 8 client machines with 4 cores. The build is
41a64a7 with 7a5e503, and without it in rows marked (a). The 48 nodes ran ac9edb8 with 4663ec2 on 6 machines with 2 cores. Each figure is one run,
without an error. Figures per node are medians.

| | 48 nodes | 1,000 nodes |
|---|---|---|
| From the start until `status` reports health, s | 4 | 11 |
| Idle CPU per node, % of a core | 2.2 | 1.9 |
| Idle packets that a node sends per second | 104 | 97 |
| Idle sockets per node | 83 | **113** |
| Idle memory per node, MiB | 33 | 46 |
| The controller's leader: CPU, packets sent, memory | 7.7%, 471/s, 38 MiB | 18%, 1,011/s, 76 MiB, with 181 sockets |
| Longest stall when the machine of the controller's leader is destroyed | 958 at 400 operations/s | 704 at 5,000/s (a) |
| The same for the machine of the root's shard, with a connection per session | | 745 at 5,000/s |
| `fsck` of 8,000 shards with 238,000 inodes, s | | 10 (a) |

The goal of the same idle cost and stall is met, except for sockets and memory. Stalls of 400 ms or more ended within 5 s of each fault.

`peak --publish-rate 16 --move-rate 0` ran for 8 to 25 s per row, in this order (a):

| Sessions | Offered per second | Served per second | p50 / p99 | Longest stall |
|---|---|---|---|---|
| 2,000 | 5,000 | 4,981 | 14 / 51 | 286 |
| 4,000 | 15,000 | 14,961 | 23 / 1,901 | **3,387** |
| 2,000, each with its own connection | 5,000 | 4,987 | 11 / 73 | 386 |
| 8,000 | 40,000 | 39,990 | 71 / 3,801 | **8,490** |
| 2,000 | 5,000 | 4,974 | 13 / 68 | 264 |
| 16,000 | 120,000 | 94,755; 110,000 from the ninth second on | 3,670 / 10,355 | **5,020** |
| 2,000 | 5,000 | 4,963 | 20 / 557 | 958 |

The long stalls are in the first 10 s of a run, in which the hot directory splits.
[100 million files and 1,000 nodes](large-clusters.md) has the details.
