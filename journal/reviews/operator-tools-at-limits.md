# Independent test of import, the trash and quotas at their limits

By an independent tester (a model), on commit 2c1870f8. The scripts of the bugs that stay open are in `tests/known_bugs`; the others were not kept.

All on the unchanged build (2c1870f8), with separate processes, on a machine with a load of 50 to 150. Run `SCRIPT REELFS_BINARY WORK_DIRECTORY [--control]` as root.
Each script needs `cluster.py` beside it. Causes are from reading. The promises are those of the documents that are newer than `promises.md`.

## 1. `import` replaces a newer, synced file without `--replace-newer` (lost data)

- **Script:** `import_replaces_newer_save.py`, 10 s. 3 of 3; control 0 of 1.
- **Promise:** B1, and docs/import.md: without `--replace-newer`, newer files in the cluster "are reported and kept".
- **Trigger:** a file has changed at the source, and is saved in the cluster after the import has listed its directory. The import destroys the save and exits with 0. The script pauses the import; in use, the window is the copy of that file plus the wait for the earlier names of its directory. It needs a client that writes to the destination during an import.
- **Cause:** `FileImporter::check_replaceable` uses `file.existing` from the listing. `publish_entry` later renames with `RenameMode::kReplace`, without a condition.
- **Elsewhere:** the hard link branch of `import_file`, `copy_special_file`, and `copy_attributes` on the listed attributes.
- **Fix:** make the replacement conditional on the listed inode and change counter. Without a protocol change: exchange the names, inspect the displaced file, and exchange back if it is newer. A second lookup alone only narrows the window.

## 2. `import` of an unmounted directory exposes its private copy (access wider than granted)

- **Script:** `import_of_unmounted_directory_opens_copy.py`, 3 s. 3 of 3; control 0 of 1.
- **Promise:** docs/import.md: it keeps owners, modes and ACLs, and reports `the source is empty`; the exit code is 0 only without a problem.
- **Trigger:** a file system below `--source` is not mounted during a repetition. The copy keeps its files, but changes from 0700 of user 1000 to the mount point's 0755 of root, and user 2000 reads them. Without `--delete` the exit code is 0 and nothing is reported. With it, the problem is reported, and the copy is exposed too.
- **Cause:** `TreeImporter::import_content` calls `copy_attributes` before it lists the copy. The guard is only in `delete_other_entries`, after the test of `deletes_entries`. ACLs and extended attributes are replaced in the same way.
- **Fix:** if the source is empty and the copy is not, report that in every mode, also in parts, and change nothing of the directory.

## 3. Moves within a tree suspend its quota (wrong answer)

- **Script:** `moves_suspend_quota.py`, 95 s. 3 of 3; control 0 of 1.
- **Promise:** docs/quotas.md: refusals begin 15 s after the limit is reached, and within 45 s of the write.
- **Trigger:** one shot that holds the excess is moved within the tree every 6 s, between depths 1 and 5. At 6 to 14 times the limit, nothing is refused for 90 s. `du` prints 0 at times, although nothing was removed; the documents admit only a double count.
- **Cause:** the `Reporter` retracts a total from the old parent before it reports to the new one, and each climbs by itself. `UsageMonitor::update_levels` erases the start of the excess, and lowers the level, after one low reading.
- **Fix:** the cause is shared with find 4. A move should not change the totals of common ancestors: for example, stamp retraction and addition with the move, and hold the first at the common ancestor until the second arrives. Alternatively propagate a "move in progress" flag, as `CountPropagation` does, and change no level on a flagged total. That alone would freeze the level under continual moves, so it needs bounds of the total.

## 4. One move within a tree causes `EDQUOT` at 60% of the limit (false error, fails writes)

- **Script:** `move_from_deep_directory_causes_edquot.py`, 75 s. 3 of 3; control 0 of 1.
- **Promise:** docs/quotas.md: `EDQUOT` only at a limit; the 15 s exist to hide a move's double count.
- **Trigger:** a directory moves from 40 levels below the quota to its top. Appends fail from 17 s until 23 to 30 s after the move. By those times, about 25 levels suffice; a shard without a leader on the old path should lower that (not run).
- **Cause:** the retraction climbs one level per report, while the addition arrives at once. `kQuotaConfirmationTime` is a fixed guess of the difference.
- **Fix:** see find 3.

## 5. Deleted imported files keep their space while nodes restart (space)

- **Script:** `imported_files_keep_space_during_failures.py`, 100 s. 3 of 3 with its limit of 75 s. In three earlier runs with longer limits, half or more was still in use after 85 s. Control: 0 of 2; the timed one freed all within 8 s.
- **Promise:** docs/operations.md#when-space-returns: "Under 1 minute, also while nodes fail every few seconds".
- **Trigger:** delete files that `import` created, and restart one of three nodes every 4 s.
- **Cause:** every imported file has `AnonymousState::kWasLinked` for ever. `OrphanReclaimer::needs_another_cycle` then needs two cycles of one leader, because `deferred_inodes_` is only in memory. After a migration that is every file, so their reclamation always takes two cycles, and that map has an element for each.
- **Fix:** store the deferral in the `OrphanRow`, or record there that a removal, and not the anonymous create, has added the row, and log that with the cycle.

## 6. With the trash on, deleting damaged files does not clear `fsck` (runbook)

- **Script:** `trash_keeps_lost_data_findings.py`, 60 s. 3 of 3; control 0 of 1.
- **Promise:** docs/operations.md#lost-file-data: delete the files with an `unreadable_chunk`. Findings end with the path of a live file.
- **Trigger:** follow that procedure with a retention of 7 days. `fsck` keeps exiting with 1, with findings that have no path and do not mention the trash. No command removes one file from the trash, so the operator must wait or empty all of it. `status` did become healthy.
- **Cause:** admin/fsck/chunk_check.cpp skips only `is_orphan()` rows, and the path search needs an entry. `mixed_content` has the same test.
- **Fix:** name the trash and the former path in the finding, and let `fsck --repair` expire that row.

## 7. `undelete` gives a path to an older directory instead of its last file (wrong name)

- **Script:** `undelete_prefers_older_directory.py`, 3 s. 3 of 3; control 0 of 1.
- **Promise:** docs/trash.md: of several removed entries of one path, the last one returns.
- **Trigger:** the directory `latest` was replaced by a symbolic link, and the shot is removed later. After `undelete`, `latest/frame` is the obsolete version, and the link is `latest.undeleted-N`. The command prints that, and exits with 0.
- **Cause:** `TreeRestorer::restore_tree` creates directories during the selection, and restores files only afterwards.
- **Fix:** give the suffix to a directory whose name is in `selected_names`.

## 8. An overwrite in place gets `EDQUOT` (false error)

- **Script:** `overwrite_in_place_gets_edquot.py`, 25 s. 3 of 3; control 0 of 1.
- **Promise:** docs/quotas.md: "A quota never refuses ... overwrites in place".
- **Trigger:** at `refuses_growth`, a small overwrite of the first written bytes of a file that begins with a hole of under 64 KiB.
- **Cause:** `ContentEditor::write_inline` extends the inline row over the hole, so `get_stored_bytes` grows and `admit_edit` refuses. `du` then counts that hole too.
- **Fix:** admit an edit whose written range had no hole.

## What held

One run each.

- **Import:** 37 random trees with up to 8 rounds of changes (links, ACLs, attributes, special files, parts, kills) matched their sources. So did extreme times, sizes up to 2^63 - 1, 5,001 links, and 150,000 files in one directory beside a kill and a snapshot. 6,000 levels, 150,000 directories, and sources inside the destination or its snapshot caused no wrong result. An import that expired or filled the cluster left no partial file, and the expired one resumed.
- **Trash:** 17 imports and 34 restorations, each killed and repeated, beside node kills, pauses and a continual `fsck --repair`, were exact. 40 trashed files on seven nodes survived the replacement of eight disks. 150,000 directories were restored; over 100,000 files expired at once with a longest publish of 4.4 s.
- **Backup:** 39 incremental backups with random changes and restorations matched, as did old snapshots.
- **Usage:** `du` matched a walk after `recover` of five of seven nodes, and after a following `undelete`. 4,096 quotas all refused, followed renames, and the next was rejected.
- **Log:** three nodes that were stopped, paused and swapped under 19 MiB/s kept 545 MiB of log and 144 MiB of memory at most, without an error.
- **Demotion and throttling:** pauses and flapping, then the loss of another node, and a flood of 3,000 sessions on one connection caused no error.
- **Expiry:** 12,000 sessions with locks expired within 80 s, and delayed other calls by 0.7 s at most.
- **Data disks:** one to two with hung reads and syncs, a restart beside them, and slow disks on every node caused no error, and a longest publish of 2.9 s.

## Leads

- A node with two hung data disks had not exited 30 s after SIGTERM (once; emulated with `LD_PRELOAD`).
- `reelfs locks` resolves paths one at a time: 4 to over 5 s for 12,000 locks when idle, and over 120 s under overload.
- `import --verify` of a 160 MiB file with 20,000 holes took 33 s; its copy took 2 s.
- A leader with an old map or `TrashPressure` expires the trash by it, since `TrashExpirer` confirms neither (read).
- 4,096 quotas with paths of 3 KiB would bring the map to the step limit of 12 MiB, and block its other changes (read).
- Writes to an `O_TMPFILE` file have no `link_directory`, so no quota refuses them, and its link is never refused (read).
- `undelete` exits with 0 when it only finds rows of directories, also after their files have expired early (read).
- Not run: the scrub (its period of 24 h has no setting), an import from NFS (the host kernel lists no NFS), a log backlog from a slow store, a full cluster with the trash, and load with a history checker. The mounts ran in a PID namespace, so without the kernel cache.
