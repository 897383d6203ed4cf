# The promise check on real processes

## Problem

The checkers had run only in the simulation, which has no FUSE, no RocksDB, no threads and no real `fdatasync`. A model
that had not written the system listed the promises (`docs/guarantees.md`), read the code behind them, and recorded
histories of real processes.

## The recorder

The workloads stay the same; a worker gets a `MountAccess` that turns calls into system calls on `O_PATH` handles.
Separate POSIX workloads would have duplicated the generators. `mkdir` returns no inode, and letting the checker guess it
multiplies the search by the number of directories, so that call goes through the library. Scopes are replaced every 15 s,
because checking appends and listings is quadratic.

## Findings

| Finding | Found by | Result |
|---|---|---|
| Two mounts both succeeded in the same rename. The kernel looks up the source, the other client renames, the kernel finds the same inode at the destination and returns 0 without a request. | Separate machines (3 ms round trips), once in 168,588 calls; later also locally | Fixed. The second lookup gets a node of its own. `OnlyOneOfTwoMountsWinsTheSameRename` fails on the old binary. |
| A rename on a mount returned ESTALE. The node table moved a directory's node when a file that had taken its name was renamed. | The same run; the cause was inferred from the code | Fixed; not seen since. |
| A write to a block with 1,024 extents was resent for ever if a chunk of the block was lost. | Reading | Fixed: a recorded EIO. |
| The kernel refuses a legal rename with EINVAL, from the old ancestors of a directory handle. | Nearly every run of `move` on mounts | Not fixed, documented. The recorder repeats such a rename through the library, so those errors are not checked on mounts. |
| A cut link between two nodes blocks the transactions between their leaders: 7.5 s for a cut of 7 s. | Separate machines | Fixed afterwards: the shard router relays through another replica (`MoveCompletesWhileItsLeadersCannotReachEachOther`). |
| A follower with a stopped clock refuses pre-votes. | Reading | Liveness only. It sends no heartbeats either, so it counts as failed. |
| `start_group(is_verified)` could bypass the rollback rule. | Reading | It does not: the shard count is a ReadIndex read made after the process started, and a replica with a term or a tombstone is left alone. |

Rejected for the double rename: one node per name, which splits the page cache of hard links and renamed files; and ESTALE
from the second lookup, which the kernel swallows in a revalidation and retries only once. Rejected for the EINVAL:
checking a directory's ancestors at every lookup, because a lookup does not say that it belongs to a rename.

The first full-disk history could not be checked in 4 minutes. The lock workload left each unlock that returned ENOSPC
without an outcome, and the search is exponential in such calls. The lock is released, so it now records a success.

## Runs

On one overloaded machine, so the stalls are omitted. The default round took 125 s when pinned to 2 of its cores.

| Run | Calls | Violations |
|---|---|---|
| 6 nodes, 5 replicas, every default fault, after the fixes | 179,086 | 0 |
| 5 nodes, 3 replicas, two rounds of every default fault, after the fixes | 233,413 | 0 |
| Full disks, with 3 nodes and with 4 | 87,858 | 0 |
| `namespace` and `move` without pauses or faults, 6 recorders, after the fixes | 286,172 | 0 |
| Five workloads on two mounts without faults, 8 recorders, after the fixes | 940,555 | 0 |
| 3 nodes under ThreadSanitizer, every default fault, before the fixes | 95,522 | A double rename and an ESTALE on mounts; no race report, no suppression |
| Every disk restored from a backup | | Detected, as it must be |

On 5 servers of 4 cores and 1 client of 8, with 3 replicas. A power loss drops unsynced writes.
Traffic is tunneled, with round trips of about 3 ms, and speeds vary between runs. Every `fsck` was clean, and no
acknowledged frame was lost. The first three runs preceded the fixes. Their only violations were the three on mounts above,
but a scope is not checked beyond its first violation.

| Faults | Calls | Frames read back | Longest call |
|---|---|---|---|
| Power loss of each node in turn, then 3 times of all, for 2 s. The render load was above capacity. | 168,938 | 1,606 | One node: 0.5 to 1.5 s. All: 3.9 s (library calls). |
| Wall clocks up to 15 days apart, isolation, a pause, one-way and partial partitions, a silent power loss | 168,588 | 276 | Pause: 1.5 s. Partial partition: 7.5 s. Others: below 0.7 s (library calls). All 78 probes were refused, within 3.06 s. |
| 600 IOPS, 500 publishing sessions, 4 power losses of all nodes and 1 of two | 100,222 | 176,992 | 8.2 s (namespace calls) |
| After the fixes: power loss of all and of one, a pause | 91,962 | 147 | One node: 0.5 s. Pause: 1.0 s. All: 5.1 s (library calls). |

Not covered on real processes: session expiry, stalled or corrupt disks, membership changes under the recorder, and NFS.

## Second review, and the runs after the last fixes

Another reader went through transactions, leases, ReadIndex, the controller's moves, the relay and NFS resends.

- **Fixed:** a directory move retried until an unrelated, removed directory was reclaimed, which takes up to 70 s beside a
  dead client. A cached parent pointer led to the removed directory, whose check failed first in every attempt, so the
  stale pointer was never evicted. `MoveCompletesAfterCachedAncestorIsRemoved` fails on the old code.
- **Found by reading, and fixed afterwards:** the rule in [request-records.md](request-records.md) assumes that a slot's previous request
  has finished. If a caller cancels a mutation and its copy first runs after a split, the slot's next request can run twice
  if it is also resent across that split. An abandoned request now starts a new generation of sequence numbers, across
  which the rule does not apply (`LateCopyOfAbandonedRequestDoesNotLetItsSuccessorRunTwice`).
- **Found by reading, and fixed afterwards:** the limit of 4,096 levels was applied to cached pointers, so one move could
  get `ENAMETOOLONG` just after such a tree had become shallower. The error now commits with a check of every pointer
  (`DepthLimitOfMoveIgnoresCachedPointersOfTreeThatShrank`).

| Changed test | Verdict |
|---|---|
| `PrepareOfForgottenAttemptIsAborted` uses the shard router | As strict: it still requires exactly one aborted intent. Its pin to lane 0 was obsolete and is removed. |
| `refresh_layout` in `ExactlyOnceTest` | Stricter: the copy must reach the new owner, which a coverage count asserts. |
| An unlock that returns ENOSPC is recorded as a success | Stricter than an unknown outcome: a lock that remained would be a violation. |
| The injector recovers a new shard | As strict for data: the history and `fsck` are checked unchanged. It excuses one wait, which `docs/guarantees.md` now names. |
| A mount's refused rename is repeated through the library | Weaker, by the documented exception: a wrong EISDIR or ENOTDIR, or EINVAL or ENOTEMPTY across directories, that arises only in the mount is not detected. The servers' errors are still checked. |

One round of every default fault per run, two runs at a time on one loaded machine. Every `fsck` was clean, and no
acknowledged frame was lost.

| Commit | Cluster | Seed | Calls | Violations |
|---|---|---|---|---|
| 789fbcd | 5 nodes, 3 replicas | 31 | 109,772 | 0 |
| 789fbcd | 6 nodes, 5 replicas | 32 | 164,832 | 0 |
| 8bbdcb3 | 5 nodes, 3 replicas | 33 | 105,343 | 0 |
| 8bbdcb3 | 6 nodes, 5 replicas | 34 | 98,267 | 0 |
