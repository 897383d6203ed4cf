# Each lock call on a file took time in proportion to its holders and waiters

**Found by** an independent tester (a model) at f4194b65: of 16,000 NFS clients, 1,573 had their shared lock after 70 s. The waiters were found by reading.

**Causes.** Each call decoded, searched and logged the one row with all locks of the file. Each release woke all waiters of the file, and of a 64th of the other files. Reservations were searched linearly.

**Fix.**

- From its 33rd lock, a file has one row for each session. The leader searches a cached `LockIndex`, which a version in a further row validates.
- The same index has the reservations and the waiters, so a release wakes only those whose range and type conflict with it.
- Waiters for one exclusive range form a queue, of which only the first is woken. An owner that has a lock on the file does not queue, because the first may be waiting for that lock.

Locks and unlocks per second of library sessions in a closed loop. Five nodes and the load shared four cores of a busy machine. Each figure is one run of 8 s, and includes the [trees of the lock table](queue-for-one-name-collapses.md).

| | 64 sessions | 8,000 sessions |
|---|---|---|
| A shared lock, before | 7,438 | 12, and an election |
| After | 8,688 | 16,408 |
| A blocking exclusive lock, before | 601 | 61 |
| After | 622 | 362; 286 in the second half, against 734 with 64 |

With 100 runnable threads on 32 cores, the exclusive lock of 8,000 sessions still fell to between 14 and 157 per second.

| Option | Result |
|---|---|
| Apply concurrent calls in one step, and keep the format | Not built. A single call beside 8,000 holders would still log about 280 KB. |
| Search rows instead of a cache | Not built. Shared ranges overlap, so a search needs up to 65 scans. |
| A cache without a version | Not built. The purge of sessions reads after its first change, so its step can restart. |
| Queue shared waiters too | Not built. Each would need its own read round after a release that satisfies all. |

**Tests.** `LockHoldersTest.ChangeNeitherRewritesNorVisitsTheLocksOfOtherSessions` and `LockWaiterTest.ReleaseWakesOnlyTheFirstWaitersOfItsRange` count bytes and steps. They use counters that came with the fix, so they were not run without it.
`LockIndexTest` compares the index with a linear search. Random seeds divide the row from the first lock.

**Cost.** One table of feature version 5. One more row read to lock an unlocked file, and one or two more reads for each poll of a blocked exclusive lock. Up to about 25 MiB of cache for each shard.

**Remains.** A call rewrites all locks that its own session has on the file. Each waiter still polls once per second, and one whose poll ends between two holders logs a refusal:
with 8,000 waiters, about 14,700 of 31,400 lock requests were such refusals.

## Fewer polls

A waiter that finds another holder after four polls in a row knows that others wait too. It then pauses before each poll, for a random time whose limit grows by 0.5 s up to 4 s, until it sees one holder twice.

In `LongQueuePollsLessThanOncePerSecondAndKeepsTheLockBusy`, 200 waiters hold a lock for 200 ms each. Without the pauses they cause 8,430 tests, and the test's limit is 5,333. The rate of 8,000 real clients was not measured again.
The cost is that the last waiters of a long queue can get the lock up to 4 s late. NFS waiters are unchanged.
