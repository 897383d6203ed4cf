# Independent test of the parent check and of file handles

The subjects were [the parent check](../design/parent-in-path-walk.md) and [recurring node ids](../bugs/mount-names/evicted-file-handle.md), on three nodes.
Four shots moved around 16 parents, two of them also through the jobs' own mount. In them, 16 jobs read `../id`, opened and examined `..`, listed,
created, and renamed files within the shot and into `..`. Each parent had to be one that the shot had during the call. Each row is one run on a loaded machine.

## Callers without a readable stack stalled

| Mount | Moves per second | Version | Calls per second | Wrong parents | `ESTALE` | Slowest call |
|---|---|---|---|---|---|---|
| Callers in another PID namespace | 30 | 0.4.0 | 711 | 3,746 | 0 | 0.2 s |
| | 19 | As designed | 12 | 0 | 7 of 183 | 16.3 s |
| | 30 | Fixed | 231 | 0 | 15 of 2,791 | 1.7 s |
| | 3 | As designed | 30 | 0 | 12 of 462 | 11.4 s |
| | 4 | Fixed | 693 | 0 | 4 of 10,393 | 1.0 s |
| Daemon without root | 34 | 0.4.0 | 1,614 | 5,691 | 0 | 0.2 s |
| | 20 | As designed | 21 | 0 | 3 of 318 | 12.7 s |
| | 34 | Fixed | 820 | 0 | 24 of 9,864 | 0.5 s |
| | 4 | Fixed | 1,060 | 0 | 0 of 15,893 | 0.8 s |

A getattr under a lock waited 5 s for a relocation that needed that lock, and the relocator's rename held the mount's rename mutex meanwhile.
Only renames got a short timeout. The steps are cumulative, and the pairs are calls per second of the two mounts with frequent moves.

| Step | Result |
|---|---|
| 5 ms after a lookup in the directory. For thread id 0, a timeout that grows with the getattrs since that lookup. Waits for the servers between walks do not count. | 342 and 47. The wrong guess was that a lookup always comes first: an open with `O_CREAT` checks the directory under its lock before it. |
| The short timeout for that open too. While such a getattr waits, the relocator repeats its lookup, which needs no lock of the moved directory, before it renames. | 682 and 874, but 2% of the calls failed. A deferred refusal used the kernel's only repetition without getting the long timeout. |
| A first timeout gives `ESTALE` at once. Unknown calls begin at 100 ms, and the next getattr of thread id 0 gets 2 s. | The table above. |

**Remains.** The kernel repeats a call once. It fails if both attempts hold a lock during a move, or are taken for the holder. Success would be a guess
about the caller that can give the wrong parent. No test reproduces this reliably. With 48 jobs from another PID namespace and 51 moves,
64 of 3,617 calls failed, and the slowest took 9.6 s: more waiters make the holder harder to guess.

## Two admitted defects

**Names by inode number.** A squashed client of the whole tree is now refused `FindDirectoryNameRequest`. Its mount follows with the parent alone, under the
old name or a substitute, so `..` stays right and `getcwd` does not. Capabilities for such clients were rejected: mounts of 0.4.0 must work without them,
so a client could move its own directory into a guessed one and ask for the path. The test of `getcwd` in private parents now uses an export below `/`, and a parent with 2,200 entries.

**Moved, then removed.** The servers keep a removed directory's parent until they reclaim it. The mount records it if it sees that state, as the watcher
does for a working directory, or removes the directory itself. Otherwise it refuses `..`.

## What held

| Attack | Result |
|---|---|
| A default mount; the same against servers of 0.4.0 | 11,258 and 11,470 calls beside about 500 moves; no error |
| No cache, 32 jobs, 1,142 moves | 3,772 calls; no error; slowest 3.3 s |
| A paused node, a killed node, and a majority paused for 11 s, after the fix | No wrong parent. No error in 19,712 calls by default and 16,299 without root; 7 in 10,445 from another PID namespace |
| `umount -l` | 2,952 calls through `..` gave `ESTALE`; no wrong parent, and no error without `..` |
| Handles beside eviction, remote rewrites, `chmod`, moves, mappings and appends | 1,857 rounds, and 1,873 against 0.4.0 from another PID namespace; no error |
| 306 handles with invalid node ids | All gave `ESTALE` |
| Linux 6.1 after the fix, with and without inspection | 2,337 and 2,377 calls beside 64 and 70 moves, and 253 rounds with handles; no error |

## Limits whose controls pass

These are [ours](linux-controls-mount.md), and now known issues. No fix was built.

| Limit | Why it has no small, safe fix |
|---|---|
| Remotely removed FIFOs, directories and `O_PATH` descriptors | The mount must hold the inode before the removal, and learns of no open or close. It would hold everything that an unknown call has looked up, with its data, until the kernel evicts it. A time limit only postpones the error. |
| A rename onto itself without root | Only the stack tells the destination from a step of the walk. The alias that would avoid the error [detached mounts](../bugs/mount-names/rename-into-alias-parent.md). |
| A directory's rename behind a full background queue | The wait commits mapped stores before their files are published. Without it, another client could read a published file that lacks them. |
| A mount that stays read-only | Only root can remount. Without the flag, `access` would grant writes on a read-only export, because the kernel decides it. |
| Calls after a killed cgroup | A [surviving process](../bugs/mount-daemon/092-killed-watchdog.md) must abort the connection. |

## Guessed file handles

A handle now contains the inode number, and a mount of the whole tree has no capabilities. A squashed root could therefore read a 0644 file below another user's
0700 directory with `open_by_handle_at`. Such a mount again refuses the handles of evicted inodes, as 0.4.0 did. Checking the ancestors of the file's links instead
would keep honest handles valid, and was not built. `SquashedRootCannotBypassAPrivateDirectory` is the test.
