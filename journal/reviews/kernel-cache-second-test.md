# Second independent test of the kernel cache, the prefetch and restarts

By an independent tester (a model), on commit 2c1870f8. The scripts of the bugs that stay open are in `tests/known_bugs`; the others were not kept.

Each script is `SCRIPT REELFS_BINARY WORK_DIRECTORY [--control]`, as root. It makes its own network and mount namespaces.
**Do not run the kernel cache scripts in a PID namespace** (use `tests/known_bugs/run-case`): they then exit with 2 or pass.
The same holds in the UML guest, which has no `/proc/ID/syscall`; use `--backend qemu`, and hide `/sys/power/state`. By severity: 1, 5, 6, 2, 3, 4. Causes are from reading.

## 1. A write with a restored mtime is invisible to other mounts, and the next lock holder overwrites it

`write_with_restored_mtime_is_invisible.py`. **Lost data and wrong content; a regression since f4194b65.** Promises G9, G24, B1.

- **Trigger:** no fault. Mount B has the file open (any descriptor or mapping, of any process). The owner on mount A overwrites up to 1 MiB in place and,
  before `fsync` or `close`, calls `futimens` with the previous mtime (an in-place edit that preserves times, or a tool that pins mtimes).
- **Result:** B's new opens and B's lock holders read the old bytes, for as long as any descriptor stays open on B. Two locked, synced increments leave 1.
- **Runs:** 3 of 3 on Linux 7.3, 1 of 1 on 6.1 (UML). The control (`fsync` before `futimens`) passed 3 of 3. reelfs-f4194b65 passes.
- **Cause:** `OpenInode::try_flush_with_times` commits the write and the times together, and `try_set_times` (`metadata/content/data_operations.cpp`) restores the change counter so that
  they are one step. `ChangeHistory::observe_attributes` on B takes "counter + 1, same size, same mtime, new ctime" as proof that the content is unchanged
  ("only a second change can restore it"), so `refresh_pages` keeps the pages.
- **Fix:** on the server, since running mounts have the same rule: advance the counter twice, at least when the new mtime equals the row's previous one (or do not set the times in that case,
  which makes the client send the setattr). The writer can record both counters as its own from `has_set_times`.

## 2. A cached directory that becomes a mount point is found at its old name after a remote rename

`cached_mount_point_keeps_old_name.py`. **Wrong answer (one entry under two names).** Promises B2, G7.

- **Trigger:** `mount` onto a directory that the kernel has cached (two uses within 250 ms), then a rename of that directory on another mount.
- **Result:** after the rename has returned, `listdir` of the old name succeeds, and so does that of the new name. With `--kernel-cache-mode=off` it gives `ENOENT`.
- **Runs:** 15 of 15 rounds on Linux 7.3, 1 of 5 on 6.1 (qemu). Control 0 of 10.
- **Cause:** `may_be_mount_point` is set only in `Request::send_entry`, from the caller's system call. `mount(2)` of a cached name sends no lookup. `KernelCache::begin_fill` compensates for
  `may_have_hidden_reference` only. `try_defer_lookup_error` then confirms the old name and defers `ENOENT` to a getattr that never comes, because the walk crosses into the other file system.
  `is_use_observable` and `precedes_unleased_search` in `parent_verifier.cpp` trust the same flag.
- **Fix:** for a node with `has_had_entry_timeout`, do not trust the flag. Setting it for every fill would detach the mounts below all cached directories at a lookup of the old name; an exact test
  (the caller's `/proc/ID/mountinfo`, on this rare path) avoids that.

## 3. `getcwd` never follows a move if `chdir` was answered from the kernel cache

`cached_working_directory_does_not_follow.py`. **Wrong answer, low.** Promise M4 (the 1,024 most recently entered directories follow in 0.5 s).

- **Trigger:** a process enters a cached directory and stays idle. Other programs use 2,048 other directories (`stat` only; nobody enters them). Another mount moves the directory.
- **Result:** `/proc/PID/cwd` and `getcwd` show the old path until some lookup (20 s observed; 0.5 s with `--kernel-cache-mode=off`).
- **Runs:** 3 of 3 on Linux 7.3; control 0 of 2.
- **Cause:** the `chdir` sends no getattr, so the directory is never watched as `WatchKind::kWorkingDirectory`. `begin_fill` watches it as `kOtherReference`, and every later fill evicts from those two generations of 1,024.
- **Fix:** before a generation of filled directories is dropped, keep those that are working directories (one scan of `/proc/*/cwd` with `AT_STATX_DONT_SYNC`, off the loop). A wrong guess there only chooses what to watch.

## 4. `fstat` of a cached symbolic link's `O_PATH` descriptor gives `ESTALE` after a remote removal

`cached_symlink_descriptor_is_stale.py`. **False error, low.** Promise G16; known-issues.md and semantics.md exempt `fstat` from that `ESTALE`.

- **Trigger:** `open(O_PATH | O_NOFOLLOW)` of a link during its first fill. Another mount removes the link, and the servers reclaim it.
- **Runs:** 29 of 30 descriptors on Linux 7.3, 8 of 10 on 6.1 (qemu). Control (`--kernel-cache-mode=off`) 0 of 20.
- **Cause:** only `Request::send_entry` stores `KernelNode::last_attributes`. `KernelCache::serve_lookup` marks the hidden reference, but does not store them.
- **Fix:** store them there for a node that is no directory.

## 5. Prefetched files are opened after they have left the export, and return later writes

`prefetched_file_outside_export_is_opened.py`. **Access that was taken away; a regression since f4194b65 that widens K40.** Promise X4.

- **Trigger:** no fault. A program on a mount of `/vendor` opens 40 files of `shot/frames` quickly and keeps that directory open. An administrator moves `shot` out of the export.
- **Result:** 12 s later it opens 47 of the 60 files that **no program had ever opened**, and reads what is written to them afterwards. K40 and security.md admit that only for a file that was opened.
  The directory also stays listable from the cache, although X4 promises `ESTALE` or `ENOENT`; f4194b65 does that too.
- **Runs:** 5 of 5. The control (the same opens, too slow for a prefetch) passed 2 of 2. reelfs-f4194b65 passes.
- **Cause:** `FilePrefetcher::read_content` calls `open_and_store_file`, which stores the open token in the leased inode. The move of an ancestor recalls nothing there, and `MetadataCache::open_file` reuses the token.
- **Fix:** that of K40: below an export, use cached tokens, lookups and pages only while the names of all ancestors are leased (as `find_path_keys` does), or let the gateway recall them with its `kSubtree` key.
  A fix of K40 that only drops the token at `close` would miss this case.

## 6. `mount --restart` loses signals of blocking lock calls, and leaves their processes unkillable

`restart_loses_interrupt_of_lock_wait.py`. **Hang.** Promises M8, and that calls continue through a restart (configuration.md).

- **Trigger:** several processes wait for one lock, and one gets a signal (a timeout's `SIGALRM`, for example) during a drain of more than 100 ms. The script prolongs the drain with a `mkdir` that waits for a paused mount's lease; 150 ms pauses of a node also showed it.
- **Result:** the call does not return, and `SIGKILL` does not end the process either, until the lock is released.
- **Runs:** 4 of 4 (5 of 24 waiters each). Control without the restart: 0 of 72 waiters.
- **Cause:** `RequestGate::dispatch_requests(is_any_opcode)` dispatches a deferred `SETLKW` and then its `INTERRUPT`. During a drain, a waiter that is not the oldest fails in `wait_until_oldest` without suspending,
  so `serve_set_lock` has already deferred it again. libfuse finds no request for the `INTERRUPT`, and keeps it in its own list, which the successor does not get. The kernel sends no second one.
- **Fix:** in `dispatch_requests`, keep an `INTERRUPT` deferred while its request is in `deferred_requests_`, or answer that `SETLKW` with `EINTR` there.

## What held

The machine's load average was 60 to 150, so the rates were low.

| Check | Size | Result |
|---|---|---|
| Random calls of four users against tmpfs, on warm caches: renames with flags, links, modes, owners, ACLs, `..`, descriptors; also with squashed credentials, an export, `--cached-inodes=200` and names that differ in case | About 130,000 calls, 29,000 of them beside 194 restarts, node kills and pauses, partitions, a stopped daemon and evictions | No mismatch, except three `EIO` of changes in the run with three evictions |
| Concurrent readers beside releases through symbolic links, exchanges, moves, and `chmod` and ACL revocations; also with those faults, on two saturated cores, and with callers starved by `SCHED_IDLE` | About 190,000 reads, 5,000 changes | No stale answer |
| Races of `rename` and `rmdir` or `unlink` on cached names | About 500 | One winner each |
| Locked counters (`fcntl`, `flock`, mappings), appends and frames beside 132 restarts and 30 faults | 5,600 increments, 337 frames | Nothing lost |
| Restarts with removed open files, `O_TMPFILE`, snapshots, a read-only export, relative paths, a moved mount, a lock on a part of a page, and the fence after an eviction; a split directory | Once each | Correct |
| Linux 6.1 (qemu, kernel cache on): the first three checks, with 21 restarts | Only 750 calls, 5,400 reads and 26 races | Correct |

## Leads

- `check_walks_under_faults.py` reads `session['id']` in `inject_evict_session`, but `reelfs sessions --json` has the key `session`. The same expression raised `KeyError` in my harness, so that fault probably cannot run.
- A restart that fails after `AdoptSessionRequest` leaves the session bound to the new credential while the old daemon goes on. Revoking the unused credential would then end the running session. By reading.
- Not tested: killing or stopping the supervisor or a successor daemon, suspends, mounts without root, autofs, and a restart with a million nodes. The early lease release ran only through node kills and partitions, without a forced race.
