# Planted bugs

**Problem.** The first 800 seeds of the whole-cluster simulation all passed. That says nothing unless the simulation can
fail, so 24 bugs were planted behind `is_bug_planted` and enabled one at a time. `planted_bug_test` searches for a seed
that fails with each bug, and checks that the same seed passes without it.

The table counts the failing seeds among 28, with the workloads and faults that the test names.

| Bug | Failing | First symptom |
|---|---|---|
| `chunk.acknowledge_before_sync` | 21 | `fsck` findings |
| `chunk.skip_checksum` | 24 | Frames not linearizable |
| `client.new_identity_on_resend` | 28 | `EEXIST` from a retried create |
| `client.omit_held_inodes` | 21 | Frames not linearizable |
| `file.accept_stale_epoch` | 2 | Frames not linearizable |
| `file.ignore_lock_conflict` | 28 | Locks not linearizable |
| `lease.change_skips_recall` | 9 | Cached reads not linearizable |
| `lease.client_ignores_expiry` | 23 | Cached reads not linearizable |
| `lease.gateway_skips_wait` | 9 | Cached reads not linearizable |
| `lease.move_keeps_path` | 25 | Cached reads not linearizable |
| `lease.new_leader_skips_wait` | 17 | Cached reads not linearizable |
| `metadata.drop_request_record` | 27 | `EEXIST` from a retried create |
| `metadata.participant_aborts_on_timeout` | 5 | `fsck` findings |
| `metadata.reader_ignores_intent` | 3 | A listing shows a name that did not exist |
| `metadata.resolve_before_commit` | 1 | A call never returns |
| `metadata.rmdir_skips_emptiness_check` | 3 | `fsck` findings |
| `metadata.skip_ancestor_intent` | 25 | Directory moves not linearizable |
| `metadata.split_forgets_records` | 1 | Directory moves not linearizable. That was luck: after unrelated changes, none of 400 seeds lost a reply just before a split. With the fault `lose_replies_during_split`, 5 of 30 seeds fail. |
| `raft.acknowledge_before_sync` | 4 | Appends not linearizable |
| `raft.commit_without_majority` | 21 | Raft's check that a committed entry never changes |
| `raft.skip_read_index` | 4 | Namespace not linearizable |
| `raft.trust_restored_disk` | 28 | Raft's check that a committed entry never changes |
| `session.reclaim_held_inode` | 21 | Frames not linearizable |
| `session.skip_fencing` | 6 | Locks not linearizable |

## What the first version missed

Each of these bugs survived a first search, and showed a blind spot.

| Bug | Seeds that passed | Why | Change |
|---|---|---|---|
| `raft.trust_restored_disk` | 96 | A random restore rarely leaves the restored node in a majority with lagging nodes. | The fault `roll_back_majority_member`. |
| `chunk.skip_checksum` | 96 | One random byte rarely hits a chunk that is read later. | The fault `corrupt_chunks`. |
| `session.skip_fencing` | 96 | Absent clients rarely held locks. | Seeds with an absent client run the lock workload. |
| `file.accept_stale_epoch` | 96 | The collector waited longer than any commit. | A quarter of the seeds collect after 20 ms. |
| `lease.gateway_skips_wait` | 28 | A client that was cut off blocked on its first miss, and never read its stale cache. | The lease workload overlaps its reads. |

The bugs that only one or two seeds of 28 find mark where the simulation is still weakest.
