# Independent test of the mount's fence, lock grants and failed writes

By an independent tester (a model). Its scripts were not kept. Later commits have changed some of the finds; the known issues list those that are open.

The scripts need harness.py of this directory. Each passes with --control.

## 1. A killed appender hides the file's size from the next lock holder (lost synced store; G24, M7)
- **New in 70d41576 + b50da6eb; 2c1870f8 is correct.** 9 of 10 rounds.
- **Trigger:** one mount, no fault but SIGKILL of a process inside an O_APPEND call that the kernel splits (writev of 300 buffers). The next holder of a separate lock file, with the file already open, gets a size that is too small: sendfile returns 74,560 of 75,000 bytes, and its store to the tail is lost with msync = 0.
- **Cause:** append_whole_call commits the whole call, the kernel drops the second request, and record_extension calls observe_size only for a smaller size. OpenFileSynchronizer::refresh_file then skips refresh_kernel_file_size, because the base version is unchanged and the size version is confirmed. Suggestion: call observe_size(file.get_known_size()) when a commit exceeds its request, or let the skip require get_newest_size() >= get_known_size(). From the code: the new skip also ignores forget_refresh(), which failed writes call and the old condition honored.
- **Script:** killed_append_hides_size_from_lock_holder.py

## 2. ftruncate of an uninspected caller gives EINTR with one client only, or keeps setuid (false error in plain use)
- **New in d15e33db; 2c1870f8 is correct.** Daemon without CAP_SYS_PTRACE, or in its own PID namespace.
- **Trigger (a):** open(O_RDWR|O_TRUNC), then ftruncate(n) with n up to the old size, while any other writable descriptor of the file is open on that mount: EINTR in 20 of 20. docs/configuration.md allows that only after another client has changed the size. **Cause:** serve_open and serve_create reset PossibleSizes only without a writable handle, so the range stays 0..old size.
- **Trigger (b):** another user's ftruncate of a file of mode 6777 to its present size leaves 6777 (base: 777). **Cause:** exclude_implicit_truncation removes changes.size, so the shard does not clear the bits.
- **Script:** uninspected_ftruncate_is_wrong.py

## 3. Lock grants start two threads per call and changed open file, and can exhaust the machine's PIDs
- **2c1870f8 has it too.** No fault; no wrong answer seen.
- **Trigger:** 200 open files that another mount has extended, then 8 concurrent flocks of separate lock files: 3,200 daemon threads (control: 16). With 3,000 files (B8) and 32 calls, the calls took 40 s (base: 31 s), and pthread_create failed with EAGAIN in the daemon and in another process (pid_max 32768). Do not repeat that size here.
- **Cause (from the code):** each grant runs refresh_file for all files at once, grants share no refresh, and each size lookup gets its own OverflowPool thread (the daemon also logs failures of own-call threads). Since b50da6eb a timeout cancels the tasks but not their threads, and the retry starts more. Suggestion: one size refresh per node in flight, and a semaphore.
- **Script:** lock_grants_start_a_thread_per_file.py

## Status at d67a2584 (09:57)

Finds 1 and 3 are fixed by c36060b1, and their scripts pass. Find 2 is open. The fix of the rename that publishes a failed write had not reached main, so it is not reviewed.
A side effect of c36060b1, which I did not count as a bug: a lock call that overlaps a local append to another file makes the daemon send itself a setattr, so `inotify` reports a false `IN_ATTRIB` (35 in 153 lock calls; base: 0).

The large run of find 3 made thread creation fail from about 09:33:13 to 09:34:20, probably for the whole machine.

## Replaced tests that are less strict than their predecessors

By reading the diffs; I did not run the tests.

| Test | What is no longer asserted |
|---|---|
| `FenceEndsWithTheUnlockOfTheLastLostByte` | The last assertion is inverted: a write after an ignored lock error now succeeds. Declared in the plan. |
| `CloseOfAnExpiredSqliteConnectionEndsTheFence` | That a rollback ends the fence. Declared. |
| `ExpiryFencesEveryProcess…`, `…MayNotInspect`, `ExecveOf…`, `ShellThatHasOnlyOpened…`, `LostPosixLockEndsWith…`, `NextHolderStoresOnlyAfter…` | That unrelated processes keep working, and keep their stores. Inverted by design; stricter on safety. |
| `StoreOfAnExpiredHolderIsInvisibleToTheNextHolder`, `RefusedWriteIsInvisibleOnItsMount` | No lock request overlaps the end of the fence any more. Only the return of the releasing call orders them, so neither tests a request that waits in `wait_for_discard`. |
| `GrantWaitsForTheSizeAndContentOfUnavailableFiles` | That an *unlock* does not wait for unavailable unwritten files. It also does not check that the waiting call has given up its lock, or the `EIO` after 2 minutes. |
| `InheritedDirectoryTest.check_uniform_tree_gives_no_right` | `listxattr` is omitted, and `chmod` may give `EPERM`. The refusals from a working directory now cover only a uniform tree; the former tree is now asserted to permit the calls. By design. |
| `test_refusal_at_an_expired_name_has_the_right_error` | `stat` (`EACCES`), `chmod` (`EACCES`) and `mkdir` (`EEXIST`) were replaced by `setxattr` and `listdir`. The `mkdir` case has no replacement in this test. |
| `kKernelCacheScript` (`chmod 755 b/show/private`) | The workload changed: the final unmount no longer has a name cached below a private directory. |
| `test_walk_through_equal_acls…`, `check_count=` | One or two requests are permitted instead of none. A recorded cost. |

`check_walks.py`, `permissions_test.cpp`, `test_root_cannot_enter_a_private_directory` and `ExpiryFencesADelegatedWrite` are stricter. The other moved tests are as strict.

## What held

- Failed direct writes: 2,100 `EFAULT` writes among 20 other kinds of local and remote call changed no size, with and without inspection; 800 more on Linux 6.1.
- Split appends from two mounts, with timer signals and with sources that are mappings of the mount or of the same file: no torn, lost or duplicate record, also on 6.1 (qemu). No deadlock with `mmap`, `mlock`, `fork` and remote truncations.
- 30 mapped files that were resized under a lock file, with link cuts, paused nodes and daemons, restarts and evictions: no wrong size or content in 2,200 lock rounds. Errors came only with evictions.
- No false lock error with files that were rewritten, truncated, removed, forbidden or in a deleted snapshot, or on a read-only bind mount.
- 120 evictions under multithreaded mapping load: no crash, deadlock or remaining fence. A discarded store fails `msync`, `fsync` and `close`, also beside a descriptor of the old session.
- After c36060b1: 4,000 local size changes, appends and stores beside lock calls matched a model (2,400 more on 6.1), and closes of duplicates caused no false `EBADF`.
- After d67a2584: listings and reopens of removed, moved and forbidden directories in an export were unchanged.
- Kernel cache: 6,144 calls of six kinds of caller, with random modes, ACLs and local and remote changes, equalled those of a mount with the cache off.

## Untried leads

- The discard after a fence is sequential and has no timeout, and lock calls and closes wait for it: try a page that a read of an unavailable shard has locked.
- `undo_grant` makes a range abandoned and not pending. An expiry then discards every dirty mapping of the mount, although no caller had the lock.
- `reopen_handle` turns every error into `kSessionExpired`, so a grant keeps the old size of a file whose reopen succeeds later.
- After one failed inspection, `may_follow_separate_part` can keep committing in parts each later call with equal registers.
- A fence between the two requests of a split append gives a short count for a record that is committed whole.
- A downgrade waits up to 64 s without `Interruption`, under the mutex that other owners' unlocks of that file need.
- `check_search` takes capabilities from `/proc`, which misses an io_uring personality; the documents have dropped that exception.
- The discard of writes after a failed one (a1350bc7) and 920eed47 were only read. The fence had only 7 evictions on Linux 6.1.
