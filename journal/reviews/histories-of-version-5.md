# Histories with five replicas, the fence relay and the export cache

By an independent tester (a model), on commit 2c1870f8. The scripts of the bugs that stay open are in `tests/known_bugs`; the others were not kept.

All runs used the unchanged build, with nodes and mounts as separate processes, at a load average of 40 to 160 on 32 cores.
Each script takes `REELFS_BINARY WORK_DIRECTORY [--control]` and needs `harness.py` beside it. Finds 4 and 5 need `LINUX_GUEST_TOOL` (the path of `run-in-linux-guest`).
Causes are from reading; no fix was built.

## 1. The controller's node is down beside one full disk, and the whole trash expires

- **Promise:** a stopped node may cost time, but no data (ROBUSTNESS); the retention of `docs/trash.md`; D23, by which an absent node's space counts as returning.
- **Severity:** lost data, with two ordinary conditions. The cluster is not short of space before or after.
- **Trigger:** four nodes, a retention of 24 h, and one disk with 9% available. The node that leads the controller is down for 120 s, as in a reboot. `undelete` then finds 0 of 40 files, and `df` shows 70% available.
- **Runs:** `absent_node_empties_trash.py`, 2 of 2. The control stops another node, and keeps 40 of 40 (2 of 2). So does the full disk alone (1 of 1).
- **Cause:** `Leader::summarize_usage` (`controller/leader.cpp`) counts a silent node by its last report, which only the controller's memory has. A new leader has none.
  `compute_capacity` then sees three nodes, one of them full, so 0 bytes are available. `TrashMonitor::update_pressure` confirms a shortage after 30 s, and reaches level 16 after 75 s more.
  Any change of the controller's leader during a node's absence should do the same.
- **Proposed fix:** raise the level only if every active node has reported to this leader, or has been declared dead. Alternatively, replicate each node's last space.
- An unmounted data disk beside a full one did not expire the trash (0 of 2).

## 2. Moves inside a quota cause `EDQUOT` below its limit

- **Promise:** `docs/quotas.md`: refusals begin after the total has reached the limit, and a moved tree counts twice only "for a moment".
- **Severity:** false errors in plain use, without a fault. Above 110%, saves of existing files fail too.
- **Trigger A:** 47 shots move from level 8 to level 1 of one show, two per second, at 94% of its limit. `du` shows 110 to 116%, and creates fail from 18 s on.
  `steady_moves_cause_false_quota_refusal.py`: 3 of 3, and 1 of 2 at 90%. The control renames them within their directory, and passes (2 of 2).
- **Trigger B:** one move from level 45 to level 1, at 60%. `du` shows 120%, and saves fail from 17 to 28 s. `deep_move_causes_false_quota_refusal.py`: 2 of 2. The control passes (1 of 1).
- **Cause:** `usage::Reporter` reports the total to the new parent once the old *parent* has acknowledged the retraction. The retraction still climbs one level per 0.6 s, so the common ancestor counts both.
  `UsageMonitor::update_levels` takes 15 s of excess as proof, but overlapping moves, or a depth above about 25, prolong the excess without a bound.
- **Proposed fix:** report to the new parent only after the retraction has reached the root, for example with the flags of `CountPropagation`. The total can then be too low for a moment, but never too high.

## 3. A full quota refuses an overwrite in place

- **Promise:** `docs/quotas.md`: "A quota never refuses ... overwrites in place", and `bytes` omits holes.
- **Severity:** a false error, for sparse files only.
- **Trigger:** a file has a hole at its start, and data from offset 4,096. At `refuses_growth`, an overwrite of the first 50 bytes of that data gets `EDQUOT`.
- **Runs:** `quota_refuses_overwrite_in_place.py`, 2 of 2. The control has no hole, and passes (1 of 1).
- **Cause:** `ContentEditor::can_write_inline` lets the inline row grow over the hole. `get_stored_bytes` rises, and `QuotaEnforcer::admit_edit` takes that as growth.
- **Proposed fix:** admit a write whose range had no hole. Or write an extent if the inline row would grow over a hole.

## 4. `undelete` does not find a frame that was replaced over NFS while it was open

- **Promise:** `docs/trash.md`: a file that a `rename` has replaced returns as `NAME.undeleted-INODE`.
- **Severity:** a wrong answer ("the trash has nothing"). The data is not lost: `undelete` of the directory restores it as `.nfs000070000000040200000001`.
- **Trigger:** Linux 6.1 replaces a frame while a process of that machine has it open.
- **Runs:** `nfs_replaced_file_has_wrong_name_in_trash.py`, 2 of 2. The control does not keep it open, and passes (1 of 1).
- **Cause:** Linux first renames the frame to `.nfsXXXX` (as in K218), and `plan_link_removal` records only the last name.
- **Proposed fix:** keep the former name in the entry on a rename to `.nfs` and 24 hexadecimal digits, and use it in `trash::Removal`.

## 5. An import from an NFSv4 mount changes modes

- **Promise:** `docs/import.md`: "It keeps owners, modes, ACLs", and exit code 0 means no problem.
- **Severity:** low. In the examined cases the effective rights were equal.
- **Trigger:** a source file's ACL mask is wider than its entries. Mode 664 becomes 644, with exit code 0. The source was a reelfs export on Linux 6.1; no other server was tried.
- **Runs:** `import_from_nfs_changes_mode.py`, 2 of 2. The control imports from a FUSE mount, and passes (1 of 1). No file without an ACL differed among 300 with random modes and ACLs.
- **Cause:** `apply_acl` (`transfer/source_acls.cpp`) replaces the group bits of `st_mode` with the mask that the NFSv4 translation derives.
- **Proposed fix:** for an extended ACL, keep the source's group bits as the mask if they include the derived mask.

## What held

No harness here uses a PID namespace, so mounts have the default kernel cache. `promise_check/` gained the faults `mount_restart`, `repeated_pauses` (which demotes nodes) and `two_lost_disks`, and `--trash-retention`.
Its README still describes the original. The three `check_*.py` scripts read `DURATION_SECONDS`, `NODE_COUNT` and `REPLICA_COUNT`. No violation was planted, so their sensitivity is unknown.

| Check | Size | Result |
|---|---|---|
| `promise_check/promise_check.py --nodes 5 --replicas 5 --trash-retention 20s`, all workloads | 240 s, 167,000 calls | Clean |
| `--nodes 6 --replicas 5` with `two_lost_disks` | 5 double losses, 41,000 calls | Clean |
| The fence relay: 104 to 130 shards with 86 evictions; 99 shards with 2 expiries by timeout | 158,000 and 30,000 calls | Clean |
| Three nodes with Linux 6.1's NFS client | 46,000 calls | No wrong answer; see the first two leads |
| Two runs of moves under sustained partial partitions | 126,000 calls | Clean |
| `check_leases.py`: moves, exchanges, modes, listings, prefetched content, and directories that leave an export; 3 nodes, and 5 with `--replicas 5` | 220 faults | 0 stale of 366,972 answers |
| `check_operator_tools.py`: `undelete`, snapshots around it, `import`, `du` and `fsck` under faults | 69 restorations, 23 imports, 59 snapshots | Clean |
| `check_log_bound.py`: disks of 512 MiB, nodes absent for up to 30 s | 90,175 writes of 60 KB | No wrong read; no iteration above 1 s. No store was blocked. |
| Names that differ only in case, against a tmpfs; listings beside such renames, also over NFS (script not kept) | 4,920 calls, 30 listings | Equal |

## Leads

- Six `tree` calls were reported as blocked by one fault, the longest for 29 s, while node 0's packets to both others were dropped, at a load of 120. Other calls were slow then too, also after the fault.
  Four repetitions of that fault, with fewer workloads, passed.
- The checker's `mirror` workload reports `system.nfs4_acl` in `listxattr` over NFS. That is a fault of the checker.
- With 130 shards under load, `status` needed 102 s to become healthy after `node add`, and 132 s after `node resume`.
- By reading: `trash set` and `quota set` do not wait for an unreachable node, and a leader with an old map and a retention of 0 empties its shard's trash.
- Not tested: a log backlog with a blocked store; an expiry or reclaim with two writable NFS handles; moves between NFS exports under faults; the export cache through NFS beside a stopped clock;
  the trash with erasure coding, drains or `recover`; upgrades.
