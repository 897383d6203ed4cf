# Independent test of the expiry clock, the upgrade from f4194b65 and backups

By an independent tester (a model). Its scripts were not kept. Later commits have changed some of the finds; the known issues list those that are open.

## 1 (lost synced data): an upgrade from f4194b65 splits one NFS machine's cache of one export
Trigger: a Linux machine has a mount from f4194b65 (version 2 handles), and mounts the same export again (autofs, a subdirectory) through an upgraded node.
During the upgrade, 20 alternating O_APPEND writes with fsync through the two mounts leave 10 lines, with no error. After it, the second writer gets EBUSY until the old
mount is unmounted. With only f4194b65 both mounts share one superblock and give 20 lines. 2 of 2 runs. 2c1870f8 refuses the old handles altogether (errno 521).
Cause: 812d33c3 makes PUTROOTFH return kPerExport with another fsid even at feature version 4, where the old nodes return kPerInode and excludes_other_writers is off.
Idea: return kPerInode while feature_version == 4, and afterwards to a client that has used such a handle. CHANGELOG and docs/nfs.md do not name this cause of two handles.
Script: upgrade_splits_cache_of_one_machine.py (needs OLD_BINARY and LINUX_GUEST_TOOL)

## 2 (regression of d37120c6): undelete bypasses a live directory
Trigger: rm -r renders; ln -s /scratch renders; rm renders; mkdir renders; undelete. The frames return in renders.undeleted-N and renders stays empty, although docs/trash.md says
that the live directory gets them. The message says that "renders" exists. 2 of 2 runs; 2c1870f8 is correct.
Cause: restore_entry reserves the name for the selected file even if a live directory has it, so that the file cannot get it either.
Script: undelete_bypasses_live_directory.py

## 3 (regression of 80249e38): a killed backup cannot be repeated with the documented free space
Trigger: the backup disk has 1.5 times the size of the changes free, and the script is killed after its "mv -T" (in sync -f, rm or the renames). Each repetition stages everything
again beside complete-tuesday.*, and fails with ENOSPC for ever. A run to another snapshot is refused, and deleting the staging directory can lose the only copy of moved files.
Each further kill adds another full copy. 2 of 2 runs. The script of 2c1870f8 finishes in the same case.
Cause: a repetition never reuses a complete stage. Idea: resume from it (it is complete by construction), or --link-dest to it and to /backup.
Script: repeated_backup_needs_double_space.py (needs REELFS_SNAPSHOT_MANUAL)

## 4 (availability, regression of b92fa58f): slow commits multiply a dead client's 70 s
Trigger: every fsync takes 1 s (or 2 s), and 20 creates per second run. A killed mount keeps its flock for 140 s (273 s), while keep-alives are served and each create returns within
1.9 s (3.6 s). 2c1870f8, with 1 s: 82 s. docs/semantics.md excludes only stalled commits, and the journal's cost does not name this. No lock is lost.
Cause: wait_for_served_tick can loop for the duration of a commit, store_idle_times adds another, and the clock then advances by only tick_interval.
Idea: credit the measured time of the tick, up to a bound such as the gateway's timeout of 3 s. Otherwise document the factor.
Script: slow_commits_prolong_dead_locks.py (SYNC_DELAY_MS)

## 5 (small regression of 80249e38): the backup script needs a PATH without "." or an empty entry
Trigger: PATH=$PATH: (a trailing colon). GNU find refuses -execdir, after the script has deleted the removed paths, and so does every repetition. The script of 2c1870f8 has no -execdir.
Show it: PATH=$PATH: repeated_backup_needs_double_space.py BINARY DIRECTORY --control (exit codes 1, 11, 11; the last two are find 3).

## 10:05, at fd626661
Find 2 is fixed, and so is the lost data of find 1. What remains of 1: a mount that begins after the upgrade, beside a kept one of the same export, gives its second writer EBUSY
(the script's new third step, so it still exits with 1). The changelog should say to unmount all NFS mounts of a machine together.
From reading: is_reserved_for_file takes any failed lookup, also a timeout, for an absent name.

## Replaced tests (from reading; I did not run them)
Not as strict:
- SnapshotBackupTest strips `sync -f` from the documented script, so no test runs those two commands.
- test_walk_through_directories_with_acls_needs_no_request now allows two requests (check_count=2).
- LockCallsDropThePagesOfUnavailableFilesAndDoNotWait is inverted: its successor asserts that the grant waits.
- RollbackOfAnExpiredTransactionEndsTheFence became CloseOfAnExpiredSqliteConnectionEndsTheFence (judged by its name).
- The tests that other processes of a mount are not fenced (NextHolderStoresBesideAnExpiredHolder, ExpiryDoesNotFenceAShell... and others) are inverted by design (judged by their names).
- test_cached_link_below_a_private_directory_gives_root_only_its_target has a successor whose body I did not compare.
- KnownIssueWritesLeaveSpaceOnSmallDisks shows a released reserve, where seed 1771 showed an exhausted disk. Seeds 1771, 3289 and 3800 no longer run.
- ExpiredMachineWritesOnlyTheFilesThatItHadNotLocked drops NFS4ERR_NO_GRACE, as its fix intends.
As strict or stricter: NfsExportChange (both handle versions), check_walks.py, known_bugs/run-case, and the guest's start without a second boot.

## What held
- Rolling upgrades from f4194b65 and 0862b8d with Linux NFS and old FUSE mounts, open, removed and moved files, locks and kills (rolling_upgrade_keeps_open_files.py).
- A rollback with new mounts and the operator's commands at each step (upgrade_with_rollback_and_new_clients.py).
- Five evictions of an NFS client, also during an upgrade, at 20aa0970 (repeated_nfs_expiries.py).
- 400 threads through hung and slow commits and a SIGTERM: each call applied once, no lost lock, flat memory (overdue_requests_run_once.py).
  I did not confirm that the limit of 64 was reached. An unavailable shard did not slow the others (unavailable_shard_blocks_healthy_shards.py).
- 85 random backups with 131 kills gave exact copies (random_backups_with_kills.py).
- The trash beside a full disk and an absent node (absent_node_beside_margin_empties_trash.py), and import_of_emptied_directory.py.

## Leads
- With one node down and new connections blocked between the other two, a dead mount's lock was still held after 140 s in 1 of 4 runs, and in 1 of 2 on 2c1870f8.
  The cause is unknown (blocked_connections_keep_dead_locks.py).
- With 1.6 to 2 s per fsync, an NFS open with O_TRUNC took 49 s once and over 100 s in four runs, two of them on 2c1870f8; 13 s without O_TRUNC (slow_commits_refuse_nfs_truncation.py).
- From reading: each first NFS session attaches every other boot of its owner, which is quadratic in the number of clones.
- Not tried: a leader's start with many opens, the restart of background tasks, an interrupted undelete, and `recover` and disks (I saw no new fix of those on main by 10:04; 6e3f7a00 was not reviewed), and 6a61bbc2.
