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

## Second review, and the runs after the last fixes

Another reader went through transactions, leases, ReadIndex, the controller's moves, the relay and NFS resends.

- **Fixed:** a directory move retried until an unrelated, removed directory was reclaimed, which takes up to 70 s beside a
  dead client. A cached parent pointer led to the removed directory, whose check failed first in every attempt, so the
  stale pointer was never evicted. `MoveCompletesAfterCachedAncestorIsRemoved` fails on the old code.
- **Found by reading, and fixed afterwards:** the rule in [request-records.md](../design/request-records.md) assumes that a slot's previous request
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

## Third check: the direct log, batched chunks and path leases

A model that had written none of these changes ran the check. a3a89c5 differs from 50da8d4 only in the mount.

### Finding: a live directory is dead on one mount

After an `rmdir`, or a rename over a directory, the kernel marks the inode that it looked up as dead. If another client
has put a different directory under the name since that lookup, the servers delete that one, and the kernel marks the
survivor. On that mount the survivor then lists as empty and its entries give ENOENT, also by path, and also after the
handle is closed. No stored data is affected.

The second run below had two renames on mounts that returned ENOENT with no legal order. One followed a rename over a
directory, sent by a mount daemon that had been paused for 2.5 s. The other preceded every fault, and followed a rename of a
directory onto itself that raced with another client's rename. In both, later calls
in that directory on that mount returned ENOENT too.

To reproduce it, mount A holds the empty directory `x` open and deletes it while mount B exchanges `x` and `y`. At a3a89c5
the survivor was dead in 249 of 300 rounds with `rmdir` and 241 of 300 with a rename. It was dead in none of 120 rounds
without the race, and in none of 120 without the handle.

c63985a fixed both forms, but not the rename of a name onto itself: 800 such calls beside continuous exchanges left 125
dead directories, and 106 returned ESTALE. 4796a40 fixed that; see [fuse-mount.md](../design/fuse-mount.md). At 4796a40 no directory
died in the 600 rounds above, or in 5,120 calls beside continuous exchanges or moves, and none returned ESTALE. The fixes
were not run on separate machines.

### Separate machines

5 servers of 4 cores with 3 replicas, and clients of 8 and 4 cores. Traffic is tunneled, with round trips of about 3 ms.
In the first three runs, one client ran three mounts and two recorders: one with every workload, and one with only `lease`
and `path_lease`. The other ran `render`, `storm`, `hot-publish` with 1 KiB and 200 KiB, `hot-publish` and `move` over NFS,
and `client_load` on two kernel NFS clients behind HAProxy. The recorder did not speak NFS then, so NFS was checked by those
programs and not for linearizability.

| Commit | Faults | Recorded calls | Violations | Frames read back | Longest stall of a `bench` call |
|---|---|---|---|---|---|
| 50da8d4 | Random power losses: 8 of all nodes for 2 s, and 9 of one | 795,470 | 0 | 41,615 | 4.6 s |
| 50da8d4 | 30 random faults of 3 to 4 s: 14 one-way partitions, 9 others, 4 pauses and 3 power losses of one node. 20 pauses of a mount daemon. Wall clocks 12 days apart. | 1,196,881 | 2, above | 56,468 | 4.9 s |
| a3a89c5 | 3 isolations, 2 of them one-way. The second client cut off for 50 s. 4 power losses of all nodes and 1 of one, partly during that time. | 697,447 | 0 | 33,135 | 51.2 s, on that client |
| a3a89c5 | 600 IOPS, 360 sessions that publish 1 KiB and 64 KiB, 3 power losses of all nodes | | | 118,916 | 5.0 s |

No acknowledged frame was lost, no `bench` or `client_load` run had an error or lost a lock, and every `fsck` was clean. Of 420
probes, 413 were refused, within 3.02 s; the other 7 were answered after their isolation had ended.

As a control, the servers ran with `fdatasync` disabled by libeatmydata until a power loss. `bench verify` then failed on
223 of 338 frames, so these runs detect a missing sync of chunks. They cannot detect one of the log, because this power
loss keeps direct writes and tears no page. In a trace of a local node, 585 direct writes of the log had 585 calls of
`fdatasync`.

### One machine

Several suites ran at a time on a shared machine. Every `fsck` was clean.

| Suite | Commit | Result |
|---|---|---|
| `scripts/check-promises --nodes 5`, seed 41 | 50da8d4 | 134,537 calls, no violation |
| The same, seed 42 | c63985a | 131,248 calls, no violation |
| The same, seed 43 | 4796a40 | 137,175 calls, no violation |
| `namespace` and `move` on three mounts without faults, 4 recorders | c63985a | 249,630 calls, no violation |
| pjdfstest, three nodes, one mount | 50da8d4, a3a89c5, c63985a, 4796a40 | 8,798 of 8,798 each |
| fsx, nine instances on three mounts of five nodes, 12 minutes | 50da8d4 | 741,166 operations and 118 node kills, no mismatch |
| The same | a3a89c5 | 916,394 operations and 117 node kills, no mismatch |
| fsstress, nine processes in the same directories, beside each fsx run | 50da8d4, a3a89c5 | 326,200 and 400,973 logged operations; no EIO, ESTALE, ELOOP or hang; the mounts listed the same tree |

A first run with seed 42 failed with "node 4 has exited by itself", and its history was not checked. The node was under
SIGSTOP for a backup when the shell that had started the script in the background exited. A stopped `sleep` that was
started in the same way disappeared too, and a running one did not. The run in the table was in the foreground.

## Fourth check: NFS, split directories and file sizes

A model that had written none of the system ran the check.

### What the earlier histories lacked

| Gap | Change |
|---|---|
| No NFS worker beside a mount, or on separate machines | The `nfs-` scopes. An open NFS file is now a `WorkloadFile`, which removed a second implementation of the lock workload, and added content, truncation, blocking locks and held frames. |
| No NFS probe of a minority | Sessions that are opened before the isolation, and never resend. A session that is opened later would fail at SEQUENCE and test nothing. |
| No split directory: the workloads are far below the thresholds, and only the simulation lowers them | Unrecorded creates and removals of 200 names at once. In 5 of 12 `hot_directory` scopes of one run, files then came from 10 shards; in the others, from one. |
| No replica move | `drain_node` |
| A history of more than about 800,000 calls could be written but not read | Each operation has its own decoder. |

Four faults were put into the NFS front end of a real cluster, each for one isolation and one kill (about 68,000 calls):

| Fault | Violations, all in `nfs-` scopes |
|---|---|
| A resend gets a new request id | 6. It is also a planted bug of the simulation. |
| LOCK ignores a conflict | 2 |
| Attributes are cached for 50 ms | 2 |
| Retries last 6 s instead of 1.5 s | 0. It breaks no promise: a node without a quorum closes its NFS connections after about 1.5 s anyway. So no control shows that an NFS probe can fail. |

### Findings

Both wrong answers were in the mount, were in 36ffa06 too, and needed no fault. [fuse-mount.md](../design/fuse-mount.md) has the fixes.

| Finding | Found by | Before the fix | At 32c8da1 |
|---|---|---|---|
| A lock holder read zeros behind the end of a file that another mount had truncated. `sendfile` stopped at the old size of one that had grown. | A file with a version and a checksum, which mounts pass around under a lock, and change with writes, truncations, holes and mappings | Zeros: 70 of 662 rounds. `sendfile`: all 1,300. | 0 of 6,960 |
| Two mounts won the same rename, or an exchange was lost, if the destination's dentry was stale. | The recorder, once in 733,037 calls | 590 of 3,313 rounds; 0 of 5,114 with fresh dentries | 0 of 570 |

The recorder cannot find the first, because `content` has no scope on mounts and the lock workload's file has a fixed size.
The program that found it had passed 9,143 handoffs before it failed.

The following are now documented, and not changed:

- Over NFS, Linux 6.1 loses close-to-open consistency while another process of the machine keeps the file open. Two guests lost
  857 of 2,740 updates, and with NFS-Ganesha 857 of 2,927. Without that process, or with a lock on the
  file itself, neither server had a failure. `actimeo=0` only made it rarer.
- `chmod` of a directory that another mount kept replacing returned ESTALE in 31 of 6,919 calls.
- The loser of two racing renames with `RENAME_NOREPLACE` can get EEXIST instead of ENOENT: 2 of 7,151 random races on stale
  dentries, each compared with every serial order on a tmpfs. Nothing else differed after the fix.

These found nothing:

| Test | Size |
|---|---|
| Races by path: replaced files, symbolic links and directories; `O_EXCL`, `mkdir`, links and attributes as mutexes; interrupted and killed lock waiters | 55,509 rounds in one run |
| Counters in long-lived shared mappings, under a lock, on three mounts | 5,593 increments |
| Listings and lookups of two kernel NFS clients and a mount that all change one directory, split or not | 2,267 listings |
| A mount that is paused until it expires, with locks, buffered writes, dirty mappings and a second descriptor | Every write under a lost lock got EIO |
| One node with flipped or zeroed table blocks, a missing table, a truncated manifest, a damaged log or damaged chunks | No wrong answer. The node exits, except for chunks. Where it did not start, the restored others waited for it, as documented. |
| The relay grid, forced on for 9 nodes, under faults | 360,057 calls |
| 3 nodes under ThreadSanitizer at 1c3d462, every default fault | 266,974 calls, no report |

A mount by a user other than root was not tested. Two runs filled the tmpfs that they shared with fsx, and the checker reported their
ENOSPC as violations, as it must.

### One machine, at 32c8da1

The suites ran at the same time, on a tmpfs, beside idle-priority seeds.

| Suite | Result |
|---|---|
| `scripts/check-promises --nodes 5`, seed 101 | 178,983 calls, no violation |
| 6 nodes with 5 replicas, with `drain_node`, seed 102 | 413,118 calls, no violation |
| `fill_disks`, seed 104 | 83,821 calls, no violation |
| Clients and mounts of 36ffa06, and servers that are upgraded at random restarts, seed 103 | 752,939 calls. One violation, on an old mount: a rename without effect beside an exchange, which is the signature of the finding above. The script stopped before `fsck`. |
| pjdfstest | 8,798 of 8,798 |
| fsx, ten instances on three mounts of five nodes, 8 minutes | 822,953 operations and 83 node kills, no mismatch |
| fsstress, nine processes beside it | 427,662 logged operations; no EIO, ESTALE, ELOOP or hang; the mounts listed the same tree |
| pynfs | 172 of 183, with [the same failures](nfs-conformance.md) |
| Connectathon: basic, general, special and lock | All pass |
| fsx over NFS, three instances, `nconnect=4` | 235,742 operations and 53 node kills, no mismatch |
| Handoffs between two kernel NFS clients and a mount | 20,187 handoffs and 15 node kills, no failure |

### Separate machines, at 32c8da1

5 servers of 4 cores with 3 replicas, and 3 clients of 8 cores. Traffic is tunneled, with round trips of about 3 ms, and speeds
vary between runs. In the second run the servers used 81 to 94% of their cores. Two clients each ran three mounts, a recorder with
NFS workers, and the programs above. The third ran `render`, `storm` and `hot-publish` (1 KiB, 1,200 KiB, and over NFS). The four runs
took 130 to 200 s each, on one cluster.

| Faults | Recorded calls | Violations | Frames read back | Longest stall of a `bench` call |
|---|---|---|---|---|
| Random: 5 power losses of all nodes for 2 s, 8 of one, 9 kills | 1,322,913 | 0 | 83,653 | 4.7 s |
| Random: 9 one-way and 11 other partitions, 8 pauses of servers and clients, 4 jumps of wall clocks by days, packet loss | 1,247,935 | 29 of ENOSPC, below; no other | 83,107 | 5.3 s |
| 2 isolations, a recorder cut off for 55 s, disks at 30 and 600 IOPS, 2 power losses of all nodes and 1 of one, a destroyed and replaced node | 1,296,581 | 1 of ESTALE, below | 80,750 | 4.6 s |
| Random, beginning while that node caught up: 4 power losses of all nodes and 4 of one, 5 partitions, a pause | 723,962 | 0 | 56,313 | 5.6 s |

NFS workers made 767,513 of the calls, including those that they pass to the library. Every manifest was read back after its run
and again at the end, and no frame was lost. The final `fsck` was clean. Of 142 probes, 132 were refused within 3.02 s, among them
all 12 over NFS; the other 10 were answered after their isolation had ended. 24,520 handoffs between two machines, 2,771 truncations
under a lock and 2,708 racing renames had no failure. No directory died in 200 racing deletions or in the renames of a directory onto
itself, so the third check's fixes hold here too.

- **The disks of 8 GiB filled** at the end of the second run, after 400 s with a fault every 6 to 8 s. The load wrote about 23 MB/s
  over old frames. Usage was about 4 GiB per node after the first run, and about 2 GiB two and a half minutes after the second, so
  reclamation lagged for as long as the faults lasted. [chunk-reclamation.md](../design/chunk-reclamation.md) has the causes. The recorders had not been told to expect ENOSPC.
  With the histories' flag for full disks set afterwards, neither has a violation. `bench` reported its failed writes, extra names in three
  directories, and appends at offsets below the expected ones, which is what refused writes would leave. The later runs wrote less.
- **A mount's rename of a directory onto its own name returned ESTALE**, while another client replaced that directory, moved
  the new one away, and an NFS worker created a third. It is the kernel's single retry again, and is not fixed. `docs/guarantees.md` had
  named only moves, and now names replacements too. The rest of that scope was not checked.

Two shorter runs at 7b03957, with most of these faults, had 1,568,365 calls and no violation.

## Fifth check: replaced names, a reference file system and long-lived handles

A model that had written none of the system ran the check.

### What the earlier checks lacked

The four programs in this table are not in the repository.

| Gap | Change |
|---|---|
| A scope has four workers and lasts 15 s | A *ledger* program. Up to 800 workers own disjoint names in shared directories that split, move and are removed, so each answer has one legal value. Each call uses a random library or NFS session, and lookups alternate between both names of a rename in flight. Locked, unlinked files stay open for up to the whole run. |
| No second user, path walk, file time, extended attribute or `flock` | A *differential* program makes each random call on a random mount and on a local file system, as one of three users. |
| The listing checker required only untouched names | A program lists frames while they are published again. |
| No path through directories that change parents | A *race* program uses paths that exist at every instant, while their components are exchanged and replaced. |
| The test machines run Linux 7.3, and Debian 12 has 6.1 | Mounts in a 6.1 guest. The recorder made 46,971 calls there without a violation. |
| No growth or graceful restart, and no mount inside a minority | `add_node`, `restart_each_node`, `REELFS_OLD_EXECUTABLE`, and a mount in the namespace of node 2 |

As controls, the simulation's planted bugs were enabled in real processes:

| Fault | Recorder's violations | Ledger's violations | Differential runs that failed, of 4 |
|---|---|---|---|
| No request records | 34 | 43 | 1; the other three have no result |
| An NFS resend gets a new request id | 15 | 16 | 0 |
| A held inode is reclaimed | 1 | 21 | 0 |
| Lock conflicts are ignored | 12 | 24 | 2 |
| A change skips the recall | 22 | 0 | 1 |
| Reads skip ReadIndex | 5, one of them a probe | Not run | Not run |
| `restore_every_disk` | Did not finish in 100 s | 99 | 2 |

The listing and race programs failed on the real bugs below.

### Findings

All are in code of 54a4993, and only the last needs a fault.

| Finding | Evidence | Result |
|---|---|---|
| A listing omitted a frame while a rename replaced it | 45 of 296 listings; 0 of 871 on ext4 | [Fixed](../design/listings.md): 0 of 1,033 |
| `stat`, `open` and exchanges by path returned ESTALE | 30 of 22,029 calls; 0 of 220,479 on a tmpfs | [Fixed](../design/fuse-mount.md) independently by 78e49ee: 0 of 20,262 |
| A shared mapping of an `O_APPEND` descriptor fails with ENODEV | The differential program | Not fixed, documented. The program skipped that call afterwards. |
| A split directory has a link count of 1 | The differential program | Intended, and now documented. The program ignored that count afterwards. |
| On Linux 6.1, another user's refused lookup makes the owner's working directory appear deleted, and detaches mounts below it | Reading, then a guest. Linux 7.3 and the NFS client do not do it. | Documented |
| Mounts ignore `fs.protected_symlinks` | The differential program in a guest | Documented |
| An NFS listing can show a renamed entry under both names | Reading | Documented |
| A resent session creation can leave an unused session, which delays all reclamation until it expires | 3 such sessions after 10 faults. After a run of 190 s, 287,613 inodes had 53,172 entries. | They still occur, but now [expire under continuous faults](../design/chunk-reclamation.md). |
| After a clock was 10 days ahead and nodes restarted, a change can leave file times unchanged | 87 of 2,071 renames kept the inode's `ctime` in the third run below, and `touch` kept `mtime`. The change counter rose in every one of those renames. | Not fixed, documented. An inode takes the later of the clock and its old time, and a split directory the latest time of its partitions. |

Where a call has two errors, a mount can report EISDIR, ENOTDIR or ENOENT and a tmpfs EACCES or EPERM. That was not counted.

The changed listing checker is stricter for missing names, and weaker only by the documented exception. In a scope with a hard link
it cannot tell that a rename removed its source, so it excuses more second names there. `hot_directory` has no links.

### Separate machines, at bc226a8 and 6f7f7a8

5 servers of 4 cores with 3 replicas, and 3 clients of 8 cores. Traffic is tunneled, and speeds vary between runs. The servers used
45 to 90% of their cores. Two clients each ran three mounts, a recorder with NFS workers, and the ledger, differential and race
programs. The third ran `render`, `storm` and `hot-publish` (1 KiB, 1,200 KiB, and over NFS). `render` reached only 6 to 14 of its 20 tasks/s,
so the last two runs added large frames. The first three shared a cluster at bc226a8. The fourth had a new one at 6f7f7a8, which
changes only the acceptance of TLS connections.

| Faults | Recorded calls | Violations | Frames read back | Longest stall of a `bench` call |
|---|---|---|---|---|
| 420 s, random, one per 7 s: 10 power losses of all nodes and 9 of one, 9 kills; then 11 one-way and 12 other partitions, 3 pauses, 5 jumps of wall clocks by days | 1,276,514 | 0 | 133,466 | 13.3 s |
| 235 s: 2 isolations, a recorder cut off for 57 s, disks at 30 and 600 IOPS, 1 power loss of all nodes and 2 of one, lost, duplicated and reordered packets, a pause, a destroyed and replaced node | 693,077 | 0 | 96,484 | 9.9 s |
| 410 s, random, one per 8 s: 11 power losses of all nodes and 8 of one, 9 kills, 9 pauses, 8 one-way and 4 other partitions | 1,408,754 | 0 | 98,726 | 5.7 s |
| 315 s, random, one per 7 s: 7 power losses of all nodes and 5 of one, 8 kills, 13 pauses, 3 one-way and 5 other partitions | 1,158,695 | 0 | 89,202 | 5.1 s |

A power loss of all nodes stopped publishes for 4 to 5 s, of which the nodes were down for almost 3. In the first run three of them
came within 13 s; the stalls were not traced further. Its longest recorded call took 27 s.

Every manifest was read back at the end, no frame was lost, `bench` had no error, and `fsck` was clean. Of 305 probes, 294 were refused
within 3.07 s, and the other 11 were answered after their isolation had ended. The ledger made 147,801 publishes and held locks for up
to 426 s. Neither it nor the 27,573 differential calls nor the 77,617 racing calls had a wrong answer, apart from the file times above.

**The disks of 7.8 GiB did not fill, but the margin was small.**

| Run | Written by `bench` | Peak usage of a node | First large drop | Usage about a minute after the load |
|---|---|---|---|---|
| First | 19 MB/s | At most 4.3 GiB | After about 230 s | 1.1 to 1.5 GiB |
| Third | 25 MB/s | 5.4 to 6.6 GiB, from 1.4 to 1.8 | After about 265 s, and then every 100 s or less | 1.9 to 2.2 GiB |
| Fourth | 26 MB/s | 3.8 to 4.6 GiB | After about 260 s | Not measured |

### One machine

Ten runs between 54a4993 and ed34dcc had 6,264,334 recorded calls. They added growth and drains under a fault every 5 s, random packet
loss and connection resets, nodes that returned after being declared dead, every disk emptied in turn, and a pause and an outage of all
nodes for 75 s. The recorder's only violation was the omitted name above, on a mount of 54a4993 during an upgrade. One run failed in
the differential and race programs, because its export squashed root by mistake.

The runs at 6f7f7a8 shared a loaded machine, on a tmpfs. All but `fill_disks` had the ledger, differential and race programs beside them.

| Suite | Result |
|---|---|
| 6 nodes with 5 replicas, the default faults, `drain_node` and `add_node`, seed 112 | 825,215 calls, no violation |
| Two mounts and `bench` of 54a4993, and servers that are upgraded under faults, seed 113 | 449,545 calls, no violation |
| 3 nodes under ThreadSanitizer, the default faults, seed 115 | 429,674 calls, no violation and no report |
| `fill_disks` with `--rate 0`, seed 114 | 74,003 calls, no violation |
| `fill_disks` with the default rate, seed 114 | 92,570 calls, no violation, but the script failed before `fsck`. `bench` counts ENOSPC as an error, and found extra names in 9 directories, as refused writes would leave. 54a4993 fails too. `docs/testing.md` now requires `--rate 0`. |

## Sixth check: five voters, session leases and one node per directory

A model that had written none of the system ran the check.

### Method

| Promise | Check | Control |
|---|---|---|
| P1 to P5 | The recorder, `bench verify` and `fsck` | `restore_every_disk`: 25 violations |
| Two failures cost a failover; service within 60 s after a power cut with one node absent; one old or empty disk stays safe | Five new faults, which require service while a node is still dead | Release 0.2.0 has leaderless shards in the three that were tried |
| One full disk gives no `ENOSPC` | `fill_one_disk` | 0.2.0 returns it |
| A rolling upgrade, and growth to five voters | Faults on mixed releases, then `interrupt_voter_growth` | None |
| Cached reads by full path; attributes that the kernel keeps | A *path* program, not in the repository: 24 versioned files, links and listings that change every 0.3 to 8 s, and a `stat` through descriptors right after a remote change | `restore_every_disk` fails the first. The second has none. |
| A descriptor follows a moved directory; `flock` excludes NFS locks | The same program, with its own NFSv4.1 client | 0.2.0 fails both |

In upgrades the path program checks moves only on the new mount, and takes no NFS lock. No run had the kernel's NFS client or read errors.

### Findings

| Finding | Evidence | Result |
|---|---|---|
| `fstat` returned EACCES. A lookup that raced with a remote `chmod` confirmed its dentry, and the refusal hit the thread's next call. | 2 scopes in 807,617 calls | Fixed in 24ba6b8; not seen since |
| A rename returned EACCES, because the kernel checked its source after another client had moved it and changed its mode. | 1 scope in those calls | The same |
| Renames, and lookups of moved directories, stall on one mount while the cluster serves. | 42 s on separate machines, while library calls took at most 6.1 s. 72 s at a load average of 90. Pinned to 2 cores, the longest `stat` took 18 s in an unoptimized build, and 7 s in 0.2.0. | [Redesigned since](../design/moved-directories.md#waiting-without-a-timeout). Logging showed lookups that wait the full 10 s for a relocation. By reading, it queues with local renames on the kernel's rename lock. |
| After a `stat` of a moved directory's new path, a descriptor still showed the old path. | 1 of 283 moves on separate machines, on that mount during its stall of 42 s | The lookup succeeded after its wait had timed out. [Reproduced and fixed since](../design/moved-directories.md#waiting-without-a-timeout). |

The first `interrupt_voter_growth` also restarted upgraded nodes, so in one run the growth ended before any fault. It now fails in that case.

### One machine

The machine was overloaded, so stalls are omitted. Seven runs at 91f7616 and efbf294 had 2,312,733 recorded calls and no violation. One of them filled all disks,
and the path program, which does not expect `ENOSPC`, failed there. Every run below passed, with a clean `fsck`.

| Commit | Run | Seed | Calls |
|---|---|---|---|
| 9b7cbf9 | 5 nodes, 17 kinds of faults | 221 | 583,496 |
| 9b7cbf9 | Upgrade from 0.2.0 under faults, without and with an interrupted growth | 222 | 334,431; 325,949 |
| 9b7cbf9 | 6 nodes, 5 replicas, the default faults | 223 | 228,857 |
| 9b7cbf9 | `fill_disks` | 224 | 97,877 |
| 9b7cbf9 | Namespace and lease workloads with a burst period of 10 ms, kills and pauses | 225 | 287,272 |
| c1c8196 | `fill_disks`; `fill_one_disk` and `kill_two_nodes` | 226; 227 | 75,396; 141,436 |
| 1b39e01 | 5 nodes, 7 kinds of faults | 228 | 156,994 |
| 1b39e01 | Upgrade from 0.2.0 with an interrupted growth | 229 | 182,950 |

Service returned within 5 s of a double failure, and 33 to 37 s after a reboot with one node absent.

### Separate machines, at 9b7cbf9

5 servers and 1 client, of 8 cores each. Traffic is tunneled, with round trips of about 3 ms, and speeds vary between runs. For 310 s the client ran
the recorder on three mounts, the library and NFS, the path program, `farm` on 24 mounts, `render`, `storm` and `hot-publish` (1 KiB, 1,200 KiB, and over NFS).

| Fault | Longest publish of 1 KiB, from when it was due |
|---|---|
| Power loss of all nodes for 2 s, four times | 3.2 to 4.6 s; 6.8 s for two within 5 s |
| Power loss of all nodes, of which one stays down | 34.7 s |
| Power loss of two nodes; of one while another is dead | 1.1 s; 0.7 s |
| Isolation of two nodes | 1.4 s |
| Two pauses; three one-way or partial partitions | 1.0 s; 0.6 s |
| A kill; one disk at 30 IOPS for 18 s | Below 0.5 s |

The 934,499 recorded calls had no violation, `bench` had no error, all 88,939 frames were read back, and `fsck` was clean. Of 151 probes, 137 were refused, and
none took over 3.02 s. The path program's only violation was the moved directory above. `farm` fell up to 3.3 s behind outside the power losses of all nodes.

### Changed tests

| Test | Verdict |
|---|---|
| `RsyncFindsEveryEditAfterOneServerWasAnHourAhead` | Slightly stricter for file times. The report of `status` gets 2 s more, and no document promises it sooner. |
| `PollsOnlyForCloseEvents` | Looser, as the new policy intends. `ResumesAfterOneSlowEvent` keeps the old bound for an active thread. |
| `PacketCountTest` with the absolute limits of 91f7616 | Weaker. Two of five cases pass without batches: 1.15 against 1.2, and 0.96 against 1.05. Three would fail the earlier assertion. |

## Seventh check: stripes, data disks, snapshots and the kernel's name cache

A model that had written none of the system ran the check. It then wrote the fixes 65b51e7 and 7dcc705.

### Method

A *storage* program, which is not in the repository, ran beside the recorder and the path program. Each of its calls uses a random mount, or
its own NFSv4.2 client, which resends to another node after as little as 20 ms.

| Promise | Check | Control that made it fail |
|---|---|---|
| P1 to P5 | The recorder, the path program, `bench verify` and `fsck` | `restore_every_disk`, for the first two |
| Batched uploads, stripes, the encoder, reads from holders, NFSv4.2 | Files of 2 to 34 MiB are overwritten, appended to, truncated, punched, copied into and replaced while open, and compared with a model. Pauses of 15 to 35 s race the changes with the encoder. | `restore_every_disk`. For the last read through a new mount, five overwritten nodes. |
| A snapshot is one instant, and never changes | Three writers log each state of their trees, and eight fill a directory until it splits. One instant within `snapshot create` must fit all eleven. | A snapshot taken 0.3 s before its interval; `restore_every_disk` |
| A working directory is right after a lookup of its new path | Five kinds of lookup, beside local renames that hold the kernel's rename mutex | Omitting the lookup: 73 of 105 wrong |
| Cached names are current | A directory in the middle of a warm path is exchanged | `restore_every_disk` |
| The same wherever a walk starts | Twelve starts, among them bind mounts, `chroot`, `open_tree` and file handles, with a valid and an expired lease | None |
| Space returns within a minute | The data disks after every large file and snapshot is deleted | With the snapshots kept, 2.7 GiB stayed |

### Findings

None lost data.

| Finding | Evidence | Result |
|---|---|---|
| `snapshot create` failed after 20 s if the controller was isolated during it. Abandoning an attempt that had not begun changed nothing, so the deposed controller kept retrying. | One isolation of 6 s | Fixed in 65b51e7: `IsCreatedByTheSuccessorOfAnIsolatedController` |
| A lookup returned EACCES up to 0.5 s after a `chmod` had allowed it. The rename with which a mount follows a move gave the kernel the parent's last known mode. | 2 in 1,684,596 calls with `--burst-period 10`, and none at the default | Fixed in two steps, below |
| A rename into a removed directory of mode 0555 returned EACCES instead of ENOENT. The reply to a concurrent `fstat` replaced the mode of the kernel's check. | 1 in 919,475 calls; 1,663 of 2,044 when provoked | Fixed in 7dcc705: 0 of 3,416. `RemovedReadOnlyDirectoryGivesEnoentBesideAStat` |
| During an upgrade, two NFS listings had a renamed entry under both names. | At most two of seven nodes had been upgraded | Release 0.2.0 documents this. The history does not say which node answered, so that cause is inferred. |

| Wrong EACCES | Of 1,000 local `chmod` calls | Of 1,000 remote ones | `path_lease` under pauses |
|---|---|---|---|
| bfef326 | 107 | 143 | 4 in 616,978 calls |
| A setattr updates the known mode (discarded) | 0 | 144 | |
| The rename reads the current mode, as in 7dcc705 | 0 | 7 or 8 | 1 in 500,993 |
| 8f72b33, with de2b52e for replies that are in flight during the `chmod` | 0 | 0 | 0 in 516,946 |

That read ends after 500 ms, because the rename holds the kernel's rename mutex and no signal can end it. No test reaches the timeout.

### Separate machines, at 7dcc705

12 servers of 4 cores in six racks, and 2 clients of 8 cores. Each server had three data disks on one file system, and a dead node timeout of 20 s.
Traffic is tunneled, and speeds vary between runs. `farm` on 24 mounts and `hot-publish` (1 KiB, 5 MiB, and over NFS) ran beside the checkers.

| | Scripted, 205 s | Random, 270 s |
|---|---|---|
| Power losses of all nodes, and of one | 5, 3 | 10, 4 |
| Partitions, pauses | 3, 1 | 13, 6 |
| Other faults | All fragments of two nodes removed and of two others corrupted; two disks replaced; a node down for 27 s | |
| Recorded calls | 703,833 | 865,787 |
| Frames read back | 27,247 | 35,919 |
| Content compared with the model | 6.0 GiB | 11.4 GiB |
| Working directories checked after a move | 5,130 | 5,649 |
| Snapshots | 14 | None, because they would hide a chunk that is reclaimed too early |
| Violations | 0 | 0 |
| Longest stall of a `bench` call | 5.2 s | 4.6 s |

Both runs ended with a clean `fsck`. In the scripted one, the metrics showed repair in the last 2 s before three power losses of all nodes, and encoding before two.
A new mount then read 89 files correctly with every data disk of four other nodes unmounted. The data disks were empty 25 s after the last deletion, despite another power loss.

### One machine

Every `fsck` was clean. A run with a violation stops before it, except the one at bfef326.

| Commit | Run | Calls | Violations |
|---|---|---|---|
| 9e079c6 | 12 nodes with 3 disks, seed 302; 5 nodes with the default faults, seed 303 | 396,587; 270,792 | 0, and the failed snapshot |
| 9e079c6 | 12 nodes, faults of fragments and disks, seed 304 | 252,096 | The removed directory |
| 65b51e7 | 7 to 9 nodes with drains and double failures, seed 305 | 573,349 | 0 |
| 65b51e7 | The storage program in Linux 6.1: files through the kernel's NFSv4.2 client with 12 kills, and moves on mounts with 19 | 506 comparisons; 452 | 0 |
| bfef326 | Namespace and lease workloads with `--burst-period 10`, kills and pauses | 1,684,596 | 2 of EACCES |
| 7dcc705 | 5 nodes, 15 kinds of faults, seed 312 | 293,078 | 0 |
| 7dcc705 | 12 nodes, faults of fragments and disks, no snapshots, seed 304 | 298,338 | 0 |
| 7dcc705 | Upgrade of 7 nodes from 0.2.0 under faults, seed 317 | 346,687 | The two NFS listings |
| 8f72b33 | 7 nodes with 2 disks, 12 faults, seed 319 | 319,798 | 0 |
| 8f72b33 | The run of bfef326 again | 2,755,998 | 0 |
| 7dcc705; 8f72b33 | `scripts/check-render-job 300`, with 38 kills and reboots each | 1,091 frames; 1,131 | 0 |

With snapshots, the run on 12 nodes at 7dcc705 was stopped unchecked, after `reboot_while_encoding` had waited four minutes for the encoder. The shared disk left the
cluster 17% available, and below 20% the encoder [skips files that a snapshot has seen](../../docs/erasure-coding.md#the-background-encoder).

Not checked: the two mount fixes after 7dcc705 on separate machines, Enterprise Linux kernels, `--replicas 5`, slow or full data disks, wrong clocks, the merge of a machine's nodes,
`snapshot diff` and schedules.

## Every fault on release 0.4.0

At bc4610e, on one machine with a load average of up to 75. The three faults that lose data on purpose failed the check.

| Faults | Calls | Violations |
|---|---|---|
| The default list, with two data disks | 207,434 | 0 |
| Lost and corrupt fragments, and a reboot while encoding | 125,026 | 0 |
| The five faults with two failures | 112,745 | 0 |
| `fill_disks` | 50,946 | 0 |
| `drain_node`, `restart_each_node`, `fill_one_disk`, `add_node` | 168,871 | 1, [a bug of the recorder](../bugs/tests/recorder-follows-appends.md) |
| `interrupt_voter_growth` from 0.2.0 | 89,459 | 1 NFS listing with a second name, while three nodes ran 0.2.0 |

Release 0.2.0 documents such listings. Two more runs of that fault had one each, in their first 4 s and before the last node was upgraded.
