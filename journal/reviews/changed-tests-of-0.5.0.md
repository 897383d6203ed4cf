# Review of the last changes before release 0.5.0

The reviewer is a model that only read the changes from a2f82ce0 to c1e20053. It wrote none of them, and built and ran nothing. Statements that a test fails without its fix are those of its author.

## Findings

All were reported; their corrections were not read.

| Where | Finding |
|---|---|
| Known issues | They omitted the zeroing of a split append, and of a write that overlaps a concurrent store. |
| Known issues | No row named an undone grant's false conflicts, a shared io_uring personality, false loss marks, a second refusal by `recover`, or the renewal of a revoked certificate. |
| Limits of Linux | A store that our own drop of a page loses was listed as beyond any daemon. |
| Semantics | An append over NFS still ends a loss mark. |
| Runbook | Its upgrade loop lacked `--node-only`, and so waits for ever on a machine with a majority. A full data disk is not `degraded`. |
| Changelog | Five entries omitted the conditions of their fixes. |

## Changed tests

No existing limit or seed was eased, and every new test asserts something.

| Test | Change | As strict? |
|---|---|---|
| `test_privileged_callers.py` | `(0o770, "stat")` is back, with `AT_STATX_FORCE_SYNC`. | Stricter |
| `WriteBackKeepsTheBytesOfAnExtendingWrite` | It is a check, without its skip. | Stricter; it shows nothing before Linux 6.17. |
| `KilledDaemonExitsDuringABlockedInvalidation` | With a killable wait, the daemon must exit within 60 s. | Yes; the expected failure keeps its 2 s, and also runs on 6.1. |
| `WriteOnlyDescriptorAcceptsABufferInDeviceMemory` | It uses `memfd_secret`. | Yes; a kernel without that which pins `[vvar]` fails it. |
| `OpenFifoKeepsItsRightsOutsideTheExport`, `KnownIssuesOfTheLinuxClient`, `zeroed_range` | Expected failures became checks, and the remainders got their own. | Stricter |
| `nfs_lock_holder_uses_old_size.py` | The whole file has its own verdict. The other machine appends instead of rewriting. | Yes for appends; it no longer covers a rewrite. |
| `IsPostponedAfterAnUnansweredRequest` | Its set-up no longer asserts the first `NFS4ERR_DELAY`. | The same final checks |
| `loss_marks.py` | It has appends. Its exemption covers only an ended session. | Stricter |
| `two_phase_expiry.py` | A shard can be added at any time, and counts as refusing until it opens. | Stricter |

`RingWorkerTest` is skipped without io_uring.

## Gates

No ungated field or method was found.

| Addition | Why an earlier release does not receive it |
|---|---|
| Method 727, `ReplicaStatus::task_failure` | Their senders test version 5. |
| `postpones_size_refresh`, and `cached_size` for ranges | `Compound::refreshes_sizes` tests it. |
| Tokens of special files, and their use | The gateway tests it, and the mount first learns that the cluster has ACLs. |

Both earlier releases serve `GetSnapshotEpochRequest`, which gateways now send. No stored format of the servers changed. Only a leader evaluates the new charging of the write rate.

## Weakened promises

| Document | Before | Now |
|---|---|---|
| Semantics | A lock call waits without its lock, for about 2 minutes. | Its first wait has no limit, and it can then hold the lock for 2 minutes. |
| Semantics | Rewriting a lost range ends its mark. | Not by an append |
| Semantics | A listing reads 65,536 entries together. | As little as one page, beside four others |
| NFS | Only locks of whole files wait for a size refresh. | Ranges too; a killed caller can leave the file open. |
| Snapshots | Not stated | `snapshot create` can fail although its snapshot exists. |
| Limits of Linux | Not stated | A store beyond the old end, during an extending write, can be lost. |

All are costs of fixes.
