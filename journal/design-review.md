# Review of the code that the simulation does not run

The simulation runs on one thread, and without FUSE, sockets, RocksDB or the command line. Those parts, the locking
between lanes and workers, the POSIX attribute rules, and the interplay of leases, exports and session expiry were
reviewed by reading. The Raft core, the transaction coordinator, the controller and the NFS front end were not.

## Defects that were fixed

| Defect | Cause | Fix |
|---|---|---|
| `fsync` and `close` could succeed after a buffered write had failed | The error was reported once, and the kernel sends FLUSH for every `close`, including the unchecked one of a child process that inherited the descriptor | FLUSH returns the error without clearing it |
| During an outage, `ls` could not be ended, even with SIGKILL | The kernel waits uninterruptibly for a request that the daemon has read | The mount cancels the read-only requests of a thread with a fatal signal |
| A mount daemon that could not close its session exited silently | Only errors before the mount had a recipient | It logs the error to syslog |

Answering every INTERRUPT with EINTR would have been simpler, but the kernel also sends one for a signal with a handler,
and programs do not retry `stat`. So the mount reads the caller's pending signals from `/proc`, twice a second, for
requests that have waited at least half a second.

## Structure

- All includes pointed downward, but nothing checked that. `scripts/check-layers` now does, as part of `scripts/lint`.
- Four pieces of logic were written more than once, and are now shared: replacing a file atomically, the accept loop,
  blocking and awaiting signals, and skipping the written part of an `iovec` array.
- The two classes named `MemoryBudget` had different jobs. The one that divides the cache size is now `CacheSizes`.
- Three functions had no caller, and were removed.

## Known and left

- A change that waits for an unreachable cluster cannot be ended by a signal, and neither can a `close` with buffered
  writes or locks, a direct read, or a request that waits for a new session. A cancelled change could take effect after
  its process has exited, over the work of a restarted job. `umount -f` ends all of them.
- The kernel opens a FIFO without telling the mount, so the mount does not hold its inode. After its last name is removed
  and the inode is reclaimed, `fstat` of the open FIFO gives ESTALE. The same holds for a removed working directory.
- `sync` and `syncfs` do not reach the daemon. A buffered write is sent within 500 ms.
- Data written through a mapping after the last `close` is sent after `munmap` returns, unless the program calls `msync`.
- A mount of a subdirectory export never evicts the proofs of directories, so that table grows with the number of
  directories that the mount has seen.
- A session learns whether root is squashed when it starts. After an export is changed to squash root, the server applies
  that at once, but root can still read what the session's cache holds.
