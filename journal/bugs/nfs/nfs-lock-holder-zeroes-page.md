# An NFS lock holder replaces the rest of a page with zeros

**Found by** an independent tester (a model) of histories, find 3.

**Symptom.** An NFS machine has a file of 16 bytes open, and another appends 6,000 under the lock. The first locks the file, and rewrites and syncs its 16 bytes twice. The next 4,080 bytes become zeros.
It takes no fault, and the printed mount options do not help. An `fstat` or a read between the lock and the first write avoids it.

**Cause** (Linux 6.1). A lock only invalidates the size (fs/nfs/file.c:787), and a write within the old size does not read it (:627). `nfs_write_end` pads the page with zeros and marks it as current.
The next attributes raise the size, but drop no page while the file is open for writing (inode.c:2156, :2212). `nfs_can_extend_write` then sends the whole page.
The page is thus wrong before the server hears of the first write, and the second `WRITE` equals that of a program that writes those zeros.

**Attempts.** Bytes that became zeros, with the printed options, by what the holder does between its two writes:

| Server | Nothing | `fstat` | `pread` | An append |
|---|---|---|---|---|
| reelfs | 4,080 | 4,080 | 4,080 | 4,080 |
| knfsd of Linux 6.1 | 4,080 | 4,080 | 4,080 | 4,080 |
| No `change` in the attributes after a `WRITE` | 0 | 4,080 | 4,080 | 4,080 |
| No `size` there | 0 | 4,080 | 4,080 | 4,080 |
| `LOCK` first forces a new `OPEN` | 0 | 0 | 0 | 0 |

The two omissions would pass the tester's script, and fix little else. Without `size` and with cached attributes, Linux also took the end of its write for the size, and the append overwrote records.
Omitting `change` has [lost other data](nfs-write-hides-remote-write.md) before.

Only a reply before the grant can help, and `LOCK` carries no attributes. The last attempt answered it once with `NFS4ERR_BAD_STATEID`, and `TEST_STATEID` likewise. Linux's state manager then opens the file again, learns its size, and repeats the `LOCK`.
It also passed all four cases with cached attributes. It was not kept at first:

- Each lock took 5.1 to 5.3 s instead of 0.01 to 0.04. By the source, Linux waits that long for a state id with the sequence 1, so resetting the sequence should remove the wait. That was not tried.
- The state manager drains the session, so each such lock stalls every call of the machine.
- The new `OPEN` equals one of a path. If it fails, as after a `chmod` or a remote removal, Linux fails all of that user's descriptors, and discards their buffered data.
- To limit it to files that have grown, the home shard would have to record the size at each open and unlock. The file must also not grow between the new `OPEN` and the grant, without starving the caller or leaving a killed one's lock.

**Fix.** The same mechanism, with an answer to each of those points (`SizeRefresh` in `src/metadata/nfs/file_states.h`). It applies to Linux from feature version 5.

| Problem | Answer |
|---|---|
| The wait of 5 s | `TEST_STATEID` resets the open's sequence, so the next `OPEN` returns 1. The refusal of the `LOCK` must not do that: another process can open the file before Linux drains the session. |
| Every lock stalls the machine | Only an exclusive lock on the whole file is checked, because `nfs_can_extend_write` sends the padding under no other. The home shard keeps the size of each open for writing, and updates it at the unlock. The inode's shard compares it in the step of the grant. |
| The size changes and returns, and the client learns the one in between | The inode records its change counter at each fall of the size. |
| The new `OPEN` fails after a `chmod` or a removal | The first `OPEN` of each access mode between the test and the next lock request needs no permission. |
| The file grows again before the grant | The refusal *claims* the lock for 2 s at the inode's leader, and other owners are denied. A claim is not replicated and expires, so a killed caller leaves no lock. Within it, writers without a lock cause no second refresh. |
| A resent unlock reads the next holder's size | The size is read before the first recorded step of the unlock, and that step stores it. |

| Other option | Why not |
|---|---|
| Compare the change counter instead of the size | Each update in place by another machine would cause a refresh. |
| Grant the lock before the refresh | Nobody would release that of a killed caller. |
| Recall a delegation, whose return has attributes | Linux returns it before the other machine writes. |
| Drop the zeros from the second `WRITE` | It equals that of a program that writes them. |
| Check the locks of ranges too | No unlock of a range shows that the client knows the size, so each transaction of SQLite after a growth of its file would drain the session. |

**Measured** with two Linux 6.1 guests (4.2 with the printed options; 4.1 with the defaults), on a busy machine. Each round locks, rewrites the header twice and appends 8 bytes, for 10 s.

| Rounds of | Before (release build) | After (development build) |
|---|---|---|
| One process | 364 | 499 |
| One process on each guest | 352 | 337 |
| Five on the guests, and one on a mount | 367 | 352 |

Each figure is one run at another load, so they show only that the rate does not collapse. No process starved, and no lock took over 0.8 s.

A lock with a refresh took 24 to 43 ms instead of 6 to 14, with descriptors of all three access modes, also after `chmod 0` or a removal by another machine.

**Cost.** Such a lock takes three more round trips and five more commits, during which the machine's other calls wait. Linux logs `lost 1 locks` for the lock state that it has not yet been granted, which no reply avoids (fs/nfs/nfs4state.c:1997).
Each unlock of a whole file reads the attributes first. A killed caller makes other lock requests on that file fail or wait for 2 s.

**Tests.** `NfsSizeRefresh.*`, the case `zeroed_page` of `nfs_client_limits.py`, and the truncation in `NfsMountTest.KnownIssuesOfTheLinuxClient`. The last two were expected failures before the fix.
The tester's script had 4,080 zeros in 5 of 5 rounds, and now has none.
`nfs_lock_holder_uses_old_size.py` withheld a reply until the lock had returned, which now waits for that reply. It keeps those steps for the lock of a range, and delays the reply by 2 s for the whole file.

**The first version** never refreshed an empty file, to spare `open` with `O_TRUNC`. A new tester (a model) showed that a client which had seen the file grow then missed its truncation to 0.
The exception is deleted, and such an `open` records the counter of its own truncation. `EmptyFileIsRefreshedOnlyAfterATruncationByAnotherClient` fails with the exception.

**Two regressions** were found by the same tester:

| Regression | Fix | Test |
|---|---|---|
| A machine with over 2 s of queued requests lost its claim in each round, and a non-blocking lock took 45 s. | The claim doubles with each repetition, up to 32 s. | `SlowClientGetsALongerClaim` |
| The drain waited for a request to an unavailable shard, and stopped the machine for the 40 s of the outage. | While a compound of the session is 750 ms old, or one has failed at that node within 10 s, a lock that needs a refresh gets `NFS4ERR_DELAY`, and no claim. | `IsPostponedAfterAnUnansweredRequest` |

The first script's lock now takes 21 s, against 2.6 s without any refresh, and in the second another process's `stat` takes 0.4 s instead of 40.
Those two tests were not run without their fixes; the tester's scripts were. The lock's caller still waits for the outage, and a request that is younger or at another node still stops the machine.

## Ranges

The holder of a range still read the zeros, as with knfsd and NFS-Ganesha: 4,091 bytes with all three. A program that changes and rewrites a record then stores them.
The objection above was the cost for SQLite. But an old size affects only the bytes between it and the present one, and SQLite locks bytes at 1 GiB.

**Fix.** An exclusive lock of a range needs a refresh if it has a byte between the two sizes, or any byte below the larger one if the file has shrunk meanwhile. A claim covers only its range.
An unlock of a range records no size, so a machine's own appends count as changes.

**Measured** with two Linux 6.1 guests and development builds, on a machine with a load of 80. The first two rows alternated.

| Workload | Before | After |
|---|---|---|
| Four writers that lock and write interleaved pages, 5 s | 1,708; 1,759; 1,217 | 1,583; 1,341; 1,170 |
| One writer that appends a record, and then locks and rewrites it, 5 s | 734; 447; 518 | 499; 514; 245 |
| Six writers that append and then lock their record and the next, each while it holds another lock, 20 s | 1,486 | 1,073 |
| Inserts of SQLite in 8 s: a journal on two machines; WAL with one process; with three | 115; 190; 255 | 135; 215; 260 |

The third workload also ran through 21 node kills, without an error, a lost record or a remaining lock. Connectathon passes.

**Tests.** `NfsSizeRefresh.OnlyARangeWithAppendedBytesFollowsANewOpen`, `RangeWithTruncatedBytesFollowsANewOpen` and `ClaimOfARangeNeitherDeniesNorAdmitsAnother` are new.
`zeroed_range` and the range's truncation in `KnownIssuesOfTheLinuxClient` were expected failures. The case `whole_file` of `nfs_lock_holder_uses_old_size.py` now has a range too, and fails without the fix.
The expected failure of that script locks only the old bytes, and its other machine appends instead of rewriting the file.

## A second review

A review (by a model) found that [a granted lock could be postponed](nfs-postponed-lock-is-granted.md), and that [notifications were lost](nfs-refresh-loses-notification.md).
Descriptors of all three modes survived a refresh after each of these: an export that became read-only or squashing, a new inner export, a move out of the export or into another, a removal by either machine, and a `chown`.

The User-Mode Linux 6.1.176 of the tests does not wait for an outstanding request before it recovers an open, while 6.1.197 in QEMU does. The cause was not found. Only the second shows the waits, so the scripts were run on both.

| Answer to a non-blocking lock while a refresh is postponed | Why not |
|---|---|
| Grant it | The holder would store the zeros. |
| Deny it | Nobody holds the lock, so a program would skip its work. |

Such a lock therefore still waits (`KnownIssueNonBlockingLockDoesNotWaitForAnotherRequest`).

If the caller is killed during `TEST_STATEID`, Linux has no descriptor for the new `OPEN`. It sleeps for 1 s with its session drained, and never sends `CLOSE` for a state that the server has called invalid (`nfs_killed_locker_leaves_open.py`).
The open lasts until that user opens and closes the file again, or the machine unmounts. Ending it at the test would let a removed file be reclaimed before the new `OPEN`, and would release the other locks of that open.
A timeout for tested opens would work, but needs a stored time and an index. It was not built.

**Remains.** A holder still reads the zeros outside its range (`zeros_beyond_range`), and stores them if it writes there or writes after its unlock. To prevent that, every lock on a growing file would need a refresh. A size that a writer without a lock sets while the machine holds the lock counts as known.
