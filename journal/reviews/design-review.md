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

# Review of the changes after release 0.1.0

The changes of `src` from 10135bf to 4f6e3a9 were read against the five promises by a model that had written none of
them. Only the mount's file growth was also run. Everything else below is a result of reading, not of a test.

## A lost byte in a shared mapping

The first fix for the zeros behind a growing file (c33be71) raised the kernel's size by storing the file's last byte in
the page cache. That is safe only if the kernel's size does not yet cover the byte, but the mount knew only a lower bound
of that size, and `fallocate` did not raise it:

1. A program calls `fallocate` for 4,096 bytes, maps them, and stores `X` in the last one.
2. `fstat` appears to show growth. The mount reads the last byte from the cluster, which still has 0.
3. The mount drops the page, which writes `X` back. Another thread of the program makes the page dirty again.
4. The mount stores its 0 in that page, and the next write-back replaces `X`.

| Program | Files with a lost byte |
|---|---|
| As above | 195 of 200 |
| With `ftruncate` for `fallocate` | 0 of 200 |
| Without `fstat` | 0 of 200 |
| As above, after 0dfbb02 | 0 of 200 |

Recording the size in `fallocate` would have fixed only this input: a stale reply or two concurrent announcements also
leave the bound too low. So 0dfbb02 stores no byte at all, and crops write-back to the size that the session knows. The
cropping lost no byte after 17 ways of growing a file, locally and from another mount (10 runs each), nor in 1,520 steps
of growing, mapping and storing beside three processes that called `stat` and `read`.

## Other findings

| Finding | Outcome |
|---|---|
| The set of a file's readers kept exited threads while any handle stayed open | Pruned |
| The buffer for direct writes grew to the largest log record, up to 128 MiB, and never shrank | Writes above 8 MiB use the page cache |
| Release 0.1.0 reads only the first certificate of `authority.crt`, and `authority add` overwrites the old key | The procedure says to upgrade and back up first |
| Ancestor batches are correct only if a batch takes its checks before it suspends; otherwise an empty batch could confirm a move | Stated at `validate_batch` |
| The client and the NFS front end each had the rule for the inodes that a lease covers | Shared in `protocol/lease_coverage.h` |
| One test file had more than 400 lines, and three used metaphors as names | Split and renamed |

No fault was found in the path leases, the listing cache, the NFS reader, lock reservations, the log's direct writes, the
write-back tables, log retention, chunk collection, the balancer or hedging. No message or row of release 0.1.0 gained a
field, the log's format is the same, and the sender of each new method tolerates its refusal. All includes point downward.

The NFS cache, which no fault test ran and which repeated the lease logic of the client, was removed after the review.

# Review after commit 36ffa06

By a model that had written none of the code, with a search for shared runs of lines, for names that only their
declaration mentions, and through the list of all words in identifiers.

| Checked | Result |
|---|---|
| Layers | All includes point downward. |
| File size | No source file has more than 400 lines. |
| Repeated logic | Of 212 pairs of runs with six or more lines, 211 only have the same shape, mostly message definitions. One is in a test. |
| Switches | Product code sets every boolean option. |
| Functions that only tests call | Four, all removed. |
| Everyday words | About 20 names, such as `yield_to_rival`, `is_invitation` and `run_episode`, were renamed. |
| Logging | The mount called `syslog` in three places, and the warnings of the libraries below it went to `/dev/null`. The daemon now has one logger, with a syslog sink. |

A new leader sorts its write-back tables on the event loop, in the scans of its recovery. A table has at most 8 MiB. In a
loop outside the server, on a busy machine, the first scan of 4 MiB (20,000 rows) took 3.8 to 4.5 ms, and of 16 MiB 18 to
25 ms. That is small beside an election, so it stays.

# Review of 4f6e3a9 to 32c8da1

By a model that had written none of the code. It read the changes of `src/`, `tools/` and `tests/`, except those that only
rename, and only parts of the history recorder's NFS client and of the command line's new checks.

## An open that starved

The first version of the size refresh repeated its lookup until the kernel had taken the size. The kernel ignores the reply to a
lookup that overlaps a write. So with one process in a `pwrite` loop, an `open` on the same mount after a remote truncation
took 0.3 to 0.6 s, and once 3.5 s, until the writer exited. The loop also had no end after an expiry of the session.

965585a makes the kernel send a setattr, and bounds the attempts. The same opens then took 5 to 17 ms. In 448 remote
truncations beside a local writer and a dirty mapping, each open saw the exact size, and no store was lost.

## Other findings

| Finding | Outcome |
|---|---|
| A lock call returned the error of its getattr while it held the lock | Fixed in 965585a |
| A channel kept the failure that the controller had reported until its next use, so a grid relay could refuse a recall long after the node's return | Probed at once since 7a5e503 |
| `DeferredErasureHidesOldDataAndKeepsNewData` writes to block 190 instead of 100 | No weaker: it still asserts that the write waits for the erasure. Why the erasure began to pass block 100 first was not bisected. |

No fault was found in the AES-GCM provider, the inherited idle times of sessions, the frame pool, the spawning of tasks, the
held ReadIndex requests, the write-back limiter or the conditional removal of directories. No fault test was eased. Each new
message has its own method, and the nodes tolerate its refusal.

| Run | Commit | Result |
|---|---|---|
| 400 seeds from 770001 | df02933 | No failure |
| 100 seeds from 880001, with AddressSanitizer | 30e9ce1 | No failure |
| `scripts/check-upgrade` from 10135bf and from 36ffa06, without LTO | 1c3d462 | Both pass |
| The SSE, AVX, AVX2 and AVX-512 code of the AES-GCM library against OpenSSL, in place, 1 to 16,400 bytes | libipsec-mb 1.3 | Same text and tags |

# Review of 54a4993 to bc226a8

By a model that had written none of the code. It read the changes of `src/`, except those of the simulated runtime, and the
lines that were removed from or changed in the tests and the checker.

## A resent prepare that could lose a file

Two changes were each correct alone. A participant answered a resent prepare with the existing intent of the same attempt. And
the source shard of a rename began to derive its steps from the entry that it reads, so two copies of one request can differ:

1. Copy A reads the file X, and waits for a younger transaction that replaces X by Y.
2. Copy B reads Y, and takes the lock first, because a waiter of the same age does not block it.
3. A cannot lock, finds the intent of its attempt, and answers with X and that intent.
4. The coordinator gives the unlinked X the new name, while the intent removes the name of Y.

It was found by reading, and the race was not reproduced. Since 8eae495 an intent is reused only if its steps are equal, which
`PrepareWithOtherStepsDoesNotReuseTheIntentOfItsAttempt` tests.

## Other findings

| Finding | Outcome |
|---|---|
| `cache_size_mib` now includes the cache of file data, so an upgraded node has 512 MiB less | In the changelog |
| No archive of the compatibility test had the new rows | ed34dcc adds some to the script that writes it |
| The listing check accepts one link under two names if a rename may have replaced the second name | Kept: the name must be listed, and the source's page was already returned. The check became stricter about missing names. The statement of P2 now has this scope. |
| A lock call can again fail while it holds the lock, which 965585a had ended | Kept and documented: the alternative is a read with a wrong size under the lock |
| `Channel::update_pacing` is declared and never defined | Removed |
| Six statements in `docs/` described earlier behavior, such as a polling log writer | Corrected |

No fault was found in the inherited reclamation cycles, the expiry of sessions, the truncation of segments, the log's index, the
memory limit, the mount's lookup history, the frame pacer or the reply path of Raft. No other fault test was eased. Each new
message has its own method, and old peers ignore timing frames.

All includes point downward, and no file of `src/` has more than 400 lines. The changes add 15 pairs of similar runs
of lines, all of which only have the same shape. The new words in identifiers are technical terms.

| Run | Commit | Result |
|---|---|---|
| 1,500 seeds from 7700000, with `--absence-probability 0.6 --nfs-probability 0.4` | 85a83a6 | No failure |
| 1,500 seeds from 8800000 | 8eae495 | No failure. 854 prepared a rename's source, 133 repeated a prepare, and 1,140 inherited a reclamation cycle. |
| 200 seeds from 9900000, with AddressSanitizer | A draft of 9435f00 | No failure |
| `scripts/check-upgrade` from 36ffa06 and from 54a4993, without LTO | The same draft | Both pass |
| The README's commands in a fresh clone, except `make test` | ed34dcc | All work |

# Open

These were found by reading, and have not been reproduced.

- `raise_file_size` relies on the kernel raising the size before it copies the data, and the size refresh on the kernel taking
  the size from the reply to any setattr. The FUSE protocol promises neither, and has no other way.
- A connection to a silent peer is replaced after up to 4.8 s instead of 1.6 s, because the silence timeout doubles. After a
  long partition, a new connection can therefore wait about 2 s for the kernel to retransmit its SYN, instead of 1 s.
- A ReadIndex request that gets no response delays the lone reads of other groups by up to one tick
  ([slow-nodes.md](../design/slow-nodes.md)).
- A gateway that has no layout routes a mutation by the client's `prior_owner`, unchecked. A shard id that does not exist costs a
  call to the controller, as it does in an inode number.
- A call takes one of its shard's four hedge slots even if its hedge is then postponed, and keeps the slot until it ends.
- A rename whose source is already prepared can wait 2 s for a younger holder of its destination's locks. A participant waits
  only 200 ms, because readers of its other shards wait too.
- Chunks that an earlier release wrote in the 30 s before an upgrade are in no unchecked segment. If their writer died, only the
  sweep finds them.
