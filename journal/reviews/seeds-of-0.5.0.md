# 10,000 seeds, the upgrade and the first use of release 0.5.0

All on the source of 61e07e81. Later commits change no file of `src`.

## Seeds

`reelfs_simulate --seed 1 --seed-count 10000` made 47.5 million calls in 535,000 virtual seconds. **Eleven seeds fail.** None reports a wrong answer or lost data, but a seed that stops early is not checked to its end.

| Seeds | Message | State |
|---|---|---|
| 1771, 5852, 6314, 7282, 9251 | The cluster's writes exhausted a small disk | Open, untraced; `KnownIssueWritesLeaveSpaceOnSmallDisks` |
| 3289, 7150, 9020 | Writes to small disks are blocked after 600 s | [Open](../bugs/space/writes-to-small-disks-do-not-finish.md); `KnownIssueWritesToSmallDisksFinish` |
| 3800, 6230 | Changes wait for the whole 15 s of `fill_one_disk` | Open; `KnownIssueChangesContinueBesideOneFullDisk` |
| 5740 | The controller refuses a drain that the scenario expects to succeed, because 2+2 stripes would lose their margin | Untraced; no test |

In 3800 and 6230 every node is a voter of every shard, so no other node can take the full one's replicas. The fullest disk then sets the write limit of all shards, which probably explains the wait. That was read, not traced.
Whether these seeds' failures are new is unknown, because every change of the servers shifts the schedules.

`KnownIssueWritesToSmallDisksFinish` had accepted success as well, since its seed no longer failed. It now has a seed that does, and requires that message.

## Other checks

- `scripts/check-upgrade` from 0.4.0 verified 925 files of mounts and 107,564 frames, and `fsck` was clean.
- The [checks of the promises](promises-of-0.5.0.md) were repeated without a violation: histories, stripes, full disks, soak, cached walks, pjdfstest (8,798 of 8,798) and fsx (282,702 operations, 28 kills).
- `make run` in a fresh clone ran 204 tasks on mounts through the kill of a node, with no error or stale task, and a longest stall of 143 ms.
- In one earlier run of the tests, a node of `stored_cluster_opens` got SIGKILL from an unknown process, while other scripts ran and process ids wrapped within minutes. It did not recur.
