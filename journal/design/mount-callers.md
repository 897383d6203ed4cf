# What a mount knows about its callers

## What each inspection is for

Each was switched off once, to delete those that nothing needs. Each changed an answer or a request count, so none was deleted. The tests
marked with * were written for this.

| File of the caller | Purpose | Test that fails without it |
|---|---|---|
| `syscall` | Recognize `chdir` and `O_PATH`, whose target must not be cached | `CallWithoutALookupSendsARequest` |
| `syscall` | Give the second name of a rename an alias | `OnlyOneOfTwoMountsWinsTheSameRename` |
| `stack` | Give no such alias to an ancestor | `OneOfTwoEqualRenamesOfACachedNameSucceeds` |
| `stack` | Cache the ancestors that a rename passes | `AncestorsOfARenamedFileAreCached` * |
| `stack` | Tell a permission check from the `stat` of a changing directory | `StatDoesNotReadTheTimesOfAChangingParent` |
| `stack` | Keep the holder of a directory's lock from waiting for an expiry | `OneOfTwoEqualRenamesOfACachedNameSucceeds` hangs |
| `stack` | Choose the reply for a moved directory | `LookupsWaitWhileARenameHoldsTheMutex` |
| `syscall`, after the call | See that a `stat` has ended, so old times may be cached | `AncestorsAreCachedAfterAnotherThreadsStat` *: 12 requests instead of 5 |
| `syscall`, `stack` | Skip the lookup before an exclusive create, and that of a rename's destination | `CreateAndPublishSendNoRedundantLookup` |
| `syscall`, `stack`, the two paths in its memory | Skip the lookup of a publish's source | The same |
| `syscall`, `stack` | Apply root squashing to `access` | `AccessAppliesRootSquashingAndReadOnlyExports` |
| `status` | Supplementary groups | `GroupsApplyWithTheProcOfAnyPidNamespace` * |
| `status` | End the calls of a killed thread | `SigkillEndsChangesThatWaitForAQuorum` |
| `status`, `schedstat` | Wait until a preempted caller has processed its reply | `ExpiryWaitsForCallersWithAnUnprocessedReply` *: removed files stay visible |
| `mountinfo` | Reply with no symbolic link under `nosymfollow` | `MountThatForbidsSymbolicLinksFollowsTheMove` |
| The daemon's own `status` | Ignore a `/proc` of another PID namespace | `GroupsApplyWithTheProcOfAnyPidNamespace` * |
| `stat` of the daemon's own thread | See that a relocation waits for a lock | `CallerOutsideTheDaemonsPidNamespaceFollowsTheMove` hangs |

The wait for a preempted caller has six uses, which were switched off together. The test covers the expiry of a name. The others, for relocations, a rename's
cached name, a new inode's attributes and a file's size, guard the same kind of race and have no test of their own. Not switched off: the watchdog reads
the daemon's `status`, and `reelfs mount` reads `mountinfo` to recognize an existing mount.

## The wait for preempted readers

Before it raised a file's size, the event loop read `/proc/PID/status` of every recent reader, to wait until none could still hold a padded
page. That read takes a reference to the address space. If the reader exited meanwhile, the loop unmapped its files and waited for its own
write-back. `ReaderOfAGrowingFileExitsWithADirtyMapping` deadlocked 36108cc after 44 jobs.

The race that the wait covered had been found by reading `filemap_read`, never in a run. Seven threads on one core, beside a spinning one,
followed a log to which two mounts appended. Without the wait:

| Kernel | Reads that returned new data | With zeros |
|---|---|---|
| 6.1, User-Mode Linux | 5,809 | 0 |
| 6.1, QEMU, two processors, `preempt=full` | 4,863 | 0 |
| The host's newer kernel, three runs | 160,259 | 0 |

The wait was removed in 23355a6 and then restored, because the kernel's source allows the race and a farm's cores are saturated. These runs do not exclude a rate below about 1 in 50,000: a reader must be stopped between two adjacent steps of the
kernel for as long as the daemon takes for two notifications. Reads of the status of a thread that may be running now use a worker thread.

## Killing a change

The kernel waits for the reply to a request that the daemon has read, also after SIGKILL. Only reads were cancelled, because a change could take
effect after those of the process's successor.

| Option | Why not |
|---|---|
| Answer the kernel, and keep resending | A job on a partitioned machine is killed and runs again elsewhere. Up to 70 s later its old `unlink` removes the new frame. |
| Cancel, as Linux's NFS client does | A copy in a paused gateway can overtake the next change from the same mount. |
| Cancel, then fence the slot on the request's shard | Chosen. The fence is an existing request that can have no effect, so it works with nodes of 0.2.0. |

A killed process closes its files during its exit. SIGKILL is then no longer pending in the thread, but the original signal still is in the
process. Such a `close` is answered and continues, because it must release locks.

## Callers in another PID namespace

Their requests have the thread id 0, so their groups were ignored, and 673 of 2,000 equal renames on two mounts both succeeded.

Refusing every call that depends on a group would make a show's directories unusable. But the kernel has already checked the call with the true
groups, so the mount adds an inode's group whenever the call could not have passed without it.

The second of two equal renames never reaches the daemon, so it cannot be refused. Failing its second lookup with `ESTALE` does not work:
a revalidation and a lookup look the same, and the first needs two failures where a program tolerates one. The lookup gets an alias instead, if
the inode was found under a vanished name in the last second. Limited to files, that left 56 to 59 extra successes in a test with 200 directories.

With `unshare --pid` and the old `/proc`, a thread id names an unrelated process there. The daemon then treats every caller as not visible.

## `execve` before Linux 5.7

A directory's getattr reads the caller's `/proc/ID/syscall`. Before Linux 5.7 that takes `cred_guard_mutex`, which `execve` holds during its
path walk, so starting a program from the mount would deadlock the event loop. This is from reading; no such kernel was run, and whether
Enterprise Linux 8 has the backport is unknown. Version 9 has the newer lock.

Not inspecting callers on those kernels would give up the handling of equal renames and moved directories. A worker pool with a timeout would
fill with blocked readers, and would take a preempted reader for a blocked one. So there each read has its own thread, and the caller counts
as not inspectable once that thread was asleep in ten consecutive polls. `setarch --uname-2.6 reelfs mount` selects this path on any kernel.
