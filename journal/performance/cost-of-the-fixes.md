# What the last fixes of 0.5.0 cost

Two series of `scripts/measure-targets`, each on its own virtual machine with 32 AMD EPYC cores and Linux 6.18, in three alternating rounds. Times are in ms.

## Before and after the map lease

59b84637 precedes the map lease and the fixes of removed rights. a2f82ce0 has them. No difference is outside the spread of the runs, so their cost on one machine is below what this method resolves.
[At full size](full-size-release.md), a publish took 22 ms longer than at d25d01bf.

| | 59b84637 | a2f82ce0 |
|---|---|---|
| `task` p50 | 1,573; 1,262; 1,294 | 1,245; 1,409; 1,294 |
| `task` p99 | 1,934; 1,616; 1,757 | 1,684; 1,797; 1,722 |
| `stat`/s | 93,554; 101,451; 114,746 | 115,161; 102,319; 106,114 |
| `list_directory`/s | 56,184; 63,488; 68,153 | 60,032; 63,202; 64,676 |
| `publish_frame:4`/s | 2,495; 2,775; 3,003 | 2,839; 2,916; 2,864 |
| `create_shared`/s | 6,295; 6,565; 6,400 | 6,811; 6,631; 7,074 |
| `farm`, publish p99 | 4,522; 10,879; 2,048 | 2,949; 5,308; 174 |
| `farm`, mount CPU per call, us | 956; 1,017; 978 | 938; 947; 958 |
| `hot_create`/s | 220,999; 244,731; 228,233 | 249,218; 234,719; 202,874 |
| `hot_publish`/s | 59,164; 61,947; 54,359 | 59,415; 54,499; 55,578 |
| Seconds that all virtual CPUs waited for the host | 12; 177; 5 | 13; 25; 11 |

## Against 0.4.0 and MooseFS

[The benchmark page](../../docs/benchmarks.md#one-machine) has every run of dc7ecbde. The virtual CPUs waited for the host for 28, 554 and 477 s in the runs of 0.4.0, and for 29, 383 and 48 s in those of dc7ecbde and MooseFS together.
Only round 1 is therefore a fair comparison with 0.4.0. There a task was 2.2 times as fast, but `hot_create` had 0.89 and `hot_publish` 0.82 times the rate.

**The access checks cost most of the gain.** [Commit 8e96e9b6](release-0.5.0.md), whose default was `--kernel-cache-mode full` without them, had these medians on another machine of the same kind:

| | 8e96e9b6 | dc7ecbde |
|---|---|---|
| `task` p50 | 385 | 1,262 |
| The same beside releases and moves | 451 | 2,163 |
| 16 tasks on one mount | 1,770 | 7,143 |
| `farm`, publish p99 | 121 | 3,310 |
| `farm`, mount CPU per call, us | 717 | 966 |

The higher CPU time per call brings `farm` to the machine's capacity, which probably explains its p99; that was not traced.
