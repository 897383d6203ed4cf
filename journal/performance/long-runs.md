# Long runs

All ran on one 32-core machine that was busy with other work, so their latencies are upper bounds.

## Five minutes of `render` while nodes die

Five nodes and 500 sessions. Every 15 s the next node got SIGKILL and was restarted 5 s later, 19 times. Then all five were
killed at once and restarted, and `bench verify` read every frame of the manifest.

| Build | Tasks | Wrong answers, errors | Longest stall | `fsck` | Frames missing after the restart |
|---|---|---|---|---|---|
| 77d2357 or shortly before, overloaded at `--rate 100` | 21,900 | 0, 0 | 2,080 ms | clean | 0 |
| 2616642, `--rate 50` | 14,894 | 0, 0 | 236 ms | clean | 0 |

## An hour of publishing over old frames

Build 8d8b35e, three nodes with a 256 MiB cache. 3,000 sessions replaced 400 inline frames per second, and 16 sessions 20
frames of 128 KiB: 1.5 million publishes, with no error, and a clean `fsck`.

| Minute | 8 | 16 | 24 | 32 | 40 | 48 | 58 |
|---|---|---|---|---|---|---|---|
| Largest server, MiB of memory | 172 | 226 | 252 | 287 | 312 | 317 | 316 |
| Chunks on node 0, MiB | 90 | 95 | 63 | 103 | 91 | 82 | 67 |
| RocksDB on node 0, MiB | 18 | 19 | 23 | 27 | 18 | 21 | 14 |
| Log on node 0, MiB | 657 | 817 | 817 | 817 | 817 | 817 | 817 |

Memory rose for 40 minutes and then stayed level.

## An hour of creating and deleting through a mount

Build 28d79ee, three nodes with a 64 MiB cache. One process created 3,754 directories of 100 files, a fifth of them of
128 KiB, and deleted each ten directories later. There was no error. Two minutes after the last deletion the chunks took
at most 1 MiB, and `fsck` found only the root.

| Minute | 5 | 15 | 25 | 35 | 45 | 55 |
|---|---|---|---|---|---|---|
| Largest server, MiB of memory | 80 | 104 | 116 | 139 | 140 | 139 |
| The mount, MiB of memory | 19 | 19 | 19 | 19 | 19 | 20 |
| Chunks on node 0, MiB | 128 | 57 | 95 | 82 | 71 | 86 |
| Log on node 0, MiB | 369 | 513 | 625 | 769 | 817 | 817 |

Memory and the log rose for 35 to 40 minutes, until the log reached its limit, and then stayed level.

## 3,000 connections to one node

`hot-publish --sessions 3000 --sessions-per-connection 1 --rate 2000 --server ADDRESS` on three nodes, at a load average
near 90, with no locks held. After SIGKILL the slowest publish took 365 ms. A run with SIGSTOP had no error, but its slowest
publish, 2.0 s, came in the first seconds and cannot be attributed to the fault. Earlier attempts with 9,000 sessions in one
process never finished their setup: the process had reached its limit of 20,000 descriptors.
