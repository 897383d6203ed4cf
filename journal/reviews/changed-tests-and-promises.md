# Review of the changed tests, gates and promises up to 7e6bb938

The reviewer is a model that only read the changes. It wrote none of them, and built and ran nothing. It read c6624f8a, 2d04d962, 59b84637, and the changes of the source, tests, scripts and manual from there to 7e6bb938.
The commits after 2e9488bd were read more quickly, and the journal only in part. Statements that a test fails without its fix are those of its author.

## Findings

| Commit | Finding | State at 7e6bb938 |
|---|---|---|
| dc4d9310 | A cluster that was full for 3 s, with one writer, deleted its whole trash. Another program's temporary file sufficed. | Undone in 82bea904, with a test |
| 7ccd2274, before its push | After the upgrade, mounts of earlier releases would have got `ESTALE` for `fchmod` of an open file that has left its export. | They are exempt, and so keep the wider access. |
| 46570fa5 | `fsck` exits with 0 for lost data in the trash, so `check-promises` and `stored-cluster` no longer detected that. | Both check it again. |
| 46570fa5 | The manual said that `fsck` lists every unreadable chunk, but it stops at 100,000 per shard. | Corrected |
| 7cf4ba1e | `KnownIssueUnlockOpensNoUnchangedFile` was deleted although its case still fails. | Restored unchanged |
| e4c2d4bf | A machine that has locked over 64 files again loses the buffered data of unlocked ones after seven days. The changelog promised the opposite. | Documented, with an expected failure |
| 2d04d962 | It removes the case `(0o770, "stat")` after one failure in two runs, whose log named no case. The test is less strict, and the cause is inferred. | Unchanged |
| ec25588d, 7e6bb938 | The changelog still claimed an undone fix, and the known issues lacked a new loss of data. | Reported; the correction was not read. |

## Changed tests

| Test | Change | As strict? |
|---|---|---|
| `MountKnownRaceTest` (c6624f8a) | The job waits until the node has stopped. | Yes |
| Tests in a guest (59b84637) | Clusters of several nodes have the lanes of 2 cores instead of 32. | The same faults and checks, with fewer lanes, as at f4194b65 |
| `NoUnreadChangeAppliesAfterTheDaemonHasDied` | It removes an open file again. | Stricter |
| `LeaderThatAcceptsNoNewConnectionResigns` | No client during the idle time, which is 5 minutes instead of 130 s. The new client is not partitioned, but cannot connect. | The same assertions, and it fails without the resignation. It does not cover a node that serves clients, whose polls now keep connections open. |
| `RecoveryRestartsShardsFromTheLastReplica` | It reads with a new client. | Yes; the recovery ends the old session. |
| `OpenFileKeepsItsPresentExportAfterItsDirectoryIsRemoved` | Renamed, and expects `ESTALE` at the end | It follows a changed rule; see below. |
| `MountKeepsItsSyncFlagWhenItBecomesWritable` | It clears the mount's own flag first. | It follows a changed rule. |
| `FileIsStaleWhileItIsOutsideTheExportUnlessItIsOpen` | Its `chmod` has a token. | Yes; a new test requires the refusal without one. |
| `ReclaimWithoutARowNeedsWritePermission`, `ModeOfAnOpenFileDoesNotPreventItsReclaim` | An eviction first; a first open only for writing | Yes; the former set-ups have their own tests. |
| `KnownIssuesOfTheLinuxClient` | The lock of a whole file is a check, and that of a range the expected failure. | Stricter |
| `nfs_lock_holder_uses_old_size.py` | The former steps lock a range. The whole file has a delay of 2 s. | It shows the bug, but one verdict covers both cases, so it cannot show a regression of the second. |
| `MountLossMarkTest` | Its cleanup accepts a detached mount point. | Yes |
| `tests/models/loss_marks.py` | A late mark may cover the first byte of an empty file. A file that another client has emptied and written is exempt. | It has more states. The exemption is an open bug, with an expected failure. |
| The random seeds | They also fill small disks beside snapshots, and check the trash's findings. | Stricter |
| `FullClusterReportsEnospcOnceItsTrashIsReclaimed` | Its limit rose from 25 to 140 s. | No; the test came with the shortcut that was undone. |
| `ExtensionOfADirtyPageExposesNoPadding` | It became an expected failure. | No; its fix lost data, and was undone. |
| `UnlockOmitsIdleFilesAndCommitsEveryStore` | It no longer requires that the first release opens every file. | That assertion was the open bug. |

Every expected failure that became an ordinary test kept its check. No existing seed was changed. `KnownIssueWriteBackKeepsTheBytesOfAnExtendingWrite` is skipped whenever it finds the right content, so it cannot announce a fix.

## Gates

No ungated field or method was found.

| Addition | Why an earlier release does not receive it |
|---|---|
| `cached_size` of `SetLockRequest`, `AddOpenRequest` and `LockTarget`; `checks_size`, `unlocked_size`, `FileStates::size_refreshes`; methods 604 and 605 | `Compound::refreshes_sizes` tests version 5. |
| `InodeRow::shrunk_change_counter`, table 101, the second value of table 100, `GetHolderReportRequest::relay_target`, `ClusterMap::former_replica_sets`, `authorizing_root` of a handle with an export | Each is set under a test of version 5. |
| `CheckReclaimResponse` | Its default has the encoding of `rpc::Empty`, and only a row of version 5 sets its field. |
| `HoldQuery::other_remover` | It is set only while temporary files are kept, from version 5. |
| `WriteLimit::is_growth_suspended` | Cleared below version 5, and in each reply to `status` |
| `name_before_silly_rename`, `TrashSize::is_reclaiming`, `urgent_directories` | They need the trash or a quota. |
| `open_proof`, `RequestCapabilities::snapshot_epoch`, a loss mark with another session's token | The client first learns that the cluster has ACLs. |
| The empty restart of the controller | The command and the node both test version 5. |

These rules apply on an upgraded leader before version 5: `EPERM` for a user's `.snapshot`, no split during a repair, the refusal of a split onto stored entries, the limit of the inline row, locks without a recall,
and empty buckets in a snapshot's listing. A leader evaluates each and logs only rows of the existing formats, so replicas cannot diverge. The result can depend on the leader's release until the upgrade is complete.

## Weakened promises

| Document | Before | Now |
|---|---|---|
| Guarantees, P1 | A change survives the *loss* of any minority. | It survives their *failure*, and the loss of one disk. The assumptions already said so. |
| Guarantees, P3 | An outcome is unknown only after an expiry or a crash. | Also after a kill on an NFS mount |
| Semantics | No request of a killed process runs after its exit. | Except the write-back of its mappings |
| Semantics | A lost write is marked. | Not if another client has emptied the open file and written to it |
| NFS | An open file whose directory and export are removed uses another export. | It gives `ESTALE`. |
| NFS | Unlocked files outlast any expiry. | Not beyond 64 locked files or 32,768 later machines, after the rows have ended |
| NFS | A lock request is answered at once. | It can be denied for 2 to 32 s without a holder, and a non-blocking one can wait. |
| Runbook | `fsck` exits with 0 only if it finds nothing. | Damage in the trash is only counted. |
| Security | A mount becomes writable with its export. | Not after any remount |
| Internals | A client without an export needs one confirmation of the map. | Its node must reach the controller, or a majority of one shard, every 2 s. |

The first four state bugs or limits that existed before; they fix nothing. The others are costs of fixes.

## Costs that were not measured

- While any NFS client's idle time is preserved, its home shard's expiry runs eight ticks per second, and each visits all sessions twice. A new leader preserves every inherited idle time of an NFS client.
- The cache of locks has no upper bound now; only idle files are evicted, at most every 5 minutes.
