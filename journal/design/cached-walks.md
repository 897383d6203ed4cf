# Recognizing system calls when the kernel caches their walks

A FUSE request does not identify its system call. The daemon inferred that from the getattr that began each step of a walk, and from the lookups that
preceded each rename. [The kernel cache](kernel-cache.md) removes both. Eleven of the twelve cases in `tests/cluster/moves/cached_walks.py` gave a wrong
answer with it. The case of `CreateConflict` never failed, so that row is by reading.

## The rule

A directory without an attribute timeout still gets its getattr. So a lookup belongs to the call of its thread's previous request if its directory has had no
timeout since that request. `FillHistory` records when each timeout ends. Otherwise the daemon forgets what it knew of the call.
An output directory changes, and so has no timeout: a publish keeps its shortcuts. Deleting them would raise it from 10 to 12 round trips, and from 8 to 12 with `O_EXCL`.

| Inference | Wrong answer with the cache | Now |
|---|---|---|
| `repeats_miss`, the stored system call | A thread that polls a name misses a new file. | The rule |
| The lookup after a file's is a rename's destination | `ENOENT` for an existing source, after a symbolic link or a failed rename | The rule, and both stacks must show a rename outside a walk. |
| Two getattrs precede an exclusive create | `EROFS` instead of `EEXIST`. An `fstat` of the directory should have caused that without the cache too. | The stack of the second one |
| Both names of a rename are looked up | Two callers win one rename. | A rename gets an alias for a node that has had an entry timeout, unless it has a dentry under that name. |
| The last lookup tells what a rename or rmdir has found | The kernel marks a moved directory as dead. A rename overtakes the data below its source. | The later of that lookup and the last returned fill. A running fill causes `ESTALE`. |
| The directory at which a rename starts gets a getattr | `EINVAL` after a move of its ancestor | An attribute timeout ends with the name of any ancestor (`Fill::path_keys`). |
| The attempt after `ESTALE` begins with a getattr | A descriptor keeps its old path after an rmdir. | The parent loses its timeout, and the wait moves to the first getattr. |
| A former parent or a refused directory gets a getattr | `../../result` overwrites the wrong file. | `require_getattr` |
| `CreateConflict` ends at the next call's getattr | A create could follow a deleted symbolic link. | The conflict ends every attribute timeout for 1 s. |
| The relocator's lookups arrive | Its walk succeeds without a known node. | It awaits the invalidations, and reads the node from a file handle. |
| A rename's getattr of the parent cancels the wait for a placeholder | A deadlock, by reading | A rename's placeholder has no wait. |

`ParentOfAnAliasIsCurrentAfterAnotherMove` has passed since. Its daemon cannot inspect callers, and such a daemon now fills nothing. Its failure was not explained.

## Rejected options, by reasoning

| Option | Why not |
|---|---|
| Reading the source's name from the caller's memory | The event loop could fault on a mapping of its own mount. |
| Learning the return address of the destination's lookup | The first rename of each mount pays, and it depends on the compiler. |
| Verifying the ancestors during a rename's lookup | Only `ESTALE` can release its locks, and that drops a dentry and the mounts below it. |
| Caching without stacks, as in a PID namespace | All callers can have the id 0, so nothing tells what a rename has found. |
| Suspending a directory's timeouts for a fixed time | A starved caller outlasts it. `require_getattr` waits for the thread's progress. |

## The cost of `path_keys`

`task --headline --sessions 2 --release-rate 1 --move-rate 10`, for 8 s, in ms. The runs alternated, with one `dev` build, at a load of up to 76 on 32 cores.
None had a stale task, a violation or an error. The difference between the first two rows is within the noise.

| | p50 | Slowest task | Mount CPU per call, us |
|---|---|---|---|
| `full` | 229; 184; 270 | 811; 708; 1,001 | 34; 36; 32 |
| `full` without the keys of ancestors | 291; 213; 201 | 811; 632; 922 | 32; 39; 29 |
| `off` | 573; 573; 754 | 1,339; 1,055; 1,465 | 137; 118; 119 |

A tree gets no attribute timeouts until its name is leased again, which takes up to 8 s after a move. Its walks then need a server anyway.

## Failures

- The rule at first read the directory of every lookup. That of a file handle has any node id, and `FileHandleTest` found the abort.
- The test created each case's directory just before the case. Each recall doubled the delay of the root's next lease, so the sixth case waited for 9 s.
- Each ancestor's key repeated a directory's invalidation. After an unmount, libfuse printed an error for each: about 1,060 lines per run.
