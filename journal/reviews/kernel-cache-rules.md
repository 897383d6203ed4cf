# The kernel cache, checked against twelve rules

A review of the [design](../design/kernel-cache.md) in a standalone prototype gave twelve rules. Each was compared with the code, and switched off in a
throwaway build on Linux 7.3, once. The tests are those of `tests/cluster/kernel_cache`, which also run on Linux 6.1.

A late fill needs no starved thread there. A preloaded library hands the reply to a child process, which writes it on command. The kernel cannot tell that
from a thread that runs late, and it works while the daemon is stopped.

| Rule | Code | What fails without it |
|---|---|---|
| 1. A barrier after the lease | `FillTracker::has_barrier` | `test_fill_is_applied_after_its_lease_and_a_move`, also if a late fill is kept |
| 2. Acknowledge after the running fill | `revoke_keys`, `has_completed` | `test_move_during_a_fill` |
| 3. A late fill is a move | `KernelCache::end_fill` | **Nothing.** The barrier already holds the relocator's getattrs until the fill has returned. No test makes a fill move a dentry within its lease. |
| 4. Fill only confirmed locations | `is_cacheable_directory`, `find_path_keys` | `test_move_while_a_caller_holds_the_lock_of_the_parent` |
| 5, 6. The supervisor, and a drain before a suspend | [Their entry](../design/mount-supervisor.md) | Not repeated here |
| 7. Keep the lease until the timeouts end | `SessionLease::wait_for_invalidations`, `run_invalidation` | For an acknowledgment, a move on a mount that the daemon cannot reach. For an aborted connection, `test_move_after_a_forced_unmount`. **Nothing** for the release: a stopping daemon fails the parent's getattr anyway, and no scenario changes the gateway. |
| 8. A local rename does not wait for itself | `open_by_handle_at` takes no lock | Without the call, `test_remote_move` and the local exchange |
| 9. `FUSE_PARALLEL_DIROPS` | Always set | Not switched off |
| 10. A squashed root | `SquashedWalkGuard`, since replaced by [`check_ancestors`](../design/kernel-cache.md#privileged-callers) | All eight calls of `test_root_cannot_use_a_directory_below_a_private_one`, and `test_group_0_gives_no_right` |
| 11. ACLs | `Fill::permission_key`, `has_cacheable_permissions`, `BoundRoot` | The tests of `getxattr`, of the new owner, of the removed ACL, and of the request count |
| 12. A clone of the mount | `FillThread` | Not switched off; see below |

A fill after an outstanding late fill fails only in the model of `fill_tracker_test.cpp`.

## Defects that the comparison found

- **A cached name hid a new owner and ACL.** `chmod` and `getxattr` use what the kernel has, and relied on the lookup before them. An entry timeout now also ends with the node's own permissions.
- **A removed ACL reappeared.** The minimal ACL that a permission check gets after a removal stayed cached for `getxattr`. Such a directory is no longer filled.
- **A possible deadlock,** by reading. If a fill's reply only invalidates another node's dentry, the fill thread repeats the lookup, and can wait for a lock whose holder waits at the barrier. The fill now ends when the thread's stack shows that wait. No test forces it.
- **`umount` gave `EBUSY`** in 2 of 5 runs of one test. Each change of the mount table closed the clone, and both cloning and entry invalidations used the mount point. The clone now lasts until the mount leaves the table, and invalidations go through it.
- **Invalidating 900 names took 430 to 980 ms** beside lookups. The first two guesses, a getattr for each `fchdir` and two threads for each recall, were real but minor. A profile showed that
  each recall's waiter polled, and each poll scanned all invalidations. Now only the oldest polls. A `chmod` above 900 cached directories went from 613; 834; 928 ms to 172; 148; 143 ms in a `dev` build,
  against 12 without the cache. Most of the rest is `MoveWatcher::handle_recalls`, which lists every watched directory for each recall.

## Wrong guesses

- Three tests repeated a call 100 times and expected no caching. They passed without their rule, because the servers refuse a lease for 300 ms after a change.
- The test of a late lookup passed without its rule too: its setup had made the fill thread wait for that same lookup.

## A race of Linux 6.1

`fuse_dentry_revalidate` passes a pointer to the dentry's name, which is copied when the daemon reads the request. If a lookup of a directory's new name moves the dentry
meanwhile, the revalidation of the old name arrives with the new one. That cause is by reading. Without any kernel cache, three threads beside such a lookup opened the old name in 9 of 405 rounds.
Names of equal length cannot be told apart, and refusing the revalidation would detach mounts, so it is listed as a limit of Linux.
