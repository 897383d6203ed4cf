# Independent test of the kernel cache

The [cache](../design/kernel-cache.md) gave no stale name, link, parent, size or permission. It gave a squashed root two spurious errors and access to
attributes, which are fixed, and it lets a squashed root or a user with a capability pass a private directory, which is open.

## The checker

[`check_walks.py`](../../docs/testing.md#cached-walks) changes many small trees, because the servers refuse the lease of a directory that changes often.
It reports nothing on a local file system. Without attribute invalidations it reported 78 calls in 10 s, and without entry invalidations more than 90.

| Runs, with `dev` builds on a busy machine | Calls | Faults |
|---|---|---|
| `full`, Linux 7.3, without faults | over 1,400,000 | |
| `full`, Linux 7.3, five runs | 2,230,000 | 145 |
| `names` | 80,000 | 15 |
| `full`, Linux 6.1 | 39,000 | A stopped daemon, every 7 to 9 s |

The faults were chosen at random: a stopped daemon, supervisor or both, a starved daemon, stopped, killed and terminated nodes, partitions, and evictions.
Separate scripts covered `umount` (12 of 12), `umount -l`, bound, moved and covered mounts, and four expiries under automount on 6.1.

## Findings

| Finding | Outcome |
|---|---|
| `check-promises` and `check-render-job` ran in a PID namespace, where a mount caches nothing. | They use `scripts/run-in-namespaces`, and each passed once. `tests/known_bugs` and `measure_stalls.py` still run uncached. |
| A squashed root got `ESTALE` for a link between two private directories that admit it. The guard failed the walk twice, and the kernel repeats it once. | The guard waits for the last request of the walk. |
| It got `ENOMEM` at a possible mount point in a private directory with an attribute timeout. | `EACCES`, unless the call sends no further request. |
| `chmod`, `utimensat` and the calls on extended attributes reached a cached directory below a private one, because no lookup preceded them. | The guard repeats them. |
| After a `chdir` or an open with `O_PATH` below a private directory, the repeated walk starts there. | Open. No request tells that from a working directory that another user has passed on. |
| The guard ignores users with capabilities, also with `names`. | Open. It would read the capabilities of every caller below a private directory. |
| `getxattr` of a new name returns the old ACL, also with `off`. Only a revalidation drops ACLs. | Open. An invalidation would make the kernel ignore the lookup's attributes. |
| A `stat` of a directory that is removed during it has old times. | Open. The getattr cannot be told from an `fstat`. It was seen twice, and its cause is by reading. |

The checker exempts the open findings, except the ACL and the capabilities. Reading `take_lookups`, `path_keys`, the release of leases and the refills found no defect.

## Wrong guesses

- `ELOOP` during a rename was the checker's: it modelled too few steps for a loop of links.
- The old times were first blamed on the moved directory, and 700 such renames showed nothing. They belonged to the replaced one.
