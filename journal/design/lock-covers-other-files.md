# A lock covers the other files of its mount

Pipelines lock `data.lock` and change `data`. In 0.4.0 only [the flush at a release](../bugs/mount-locks/lock-file-does-not-order-writes.md) allowed for that:

- A holder that was cut off until its expiry then overwrote the next holder's synced data, without an error. So did an evicted holder.
- A grant refreshed no other open file, and a release collected no stores to their mappings.
- The flush made a read-only SQLite query take 11 s beside streams.

## Why the evicted holder overwrote

Twelve processes of one mount each held a lock file and wrote to a data file in a loop, for 8 s. Either the data's shard learned of the eviction
late, or the mount sent the writes in its next session. A copy of the script recorded when each last successful write began.
In 3 of 3 runs without a pause in the loop, 2 to 8 processes still wrote 6.6 s after the next holder, until their loop ended. The others had a write in flight, got `EIO` and stopped.
So the mount had reopened their descriptors in its next session. A build with only the two-phase expiry still overwrote 2 files in that way.
The late shard never showed on three idle nodes; it shows in the simulation under faults.

## The mount fences the holder

[A later rule](lost-locks.md) replaced parts of this section.
`LostLockFence` refuses the changes of a process that has lost an exclusive lock, and of its descendants, until that descriptor is closed.

| Option | Why not |
|---|---|
| Fail every older writable descriptor of the mount | Fails unrelated renders, and misses a holder that opens or renames afterwards |
| Fence the process that made the lock call | In `( flock 9; ... ) 9>lock` and after a daemon's fork, it has exited |
| Fence every process that has the lock file open | Includes those that only wait for the lock |

The mount uses the second while that process has the file open, and then the third. The kernel sends the process id with each lock, so `/proc` is searched only after an expiry.

- A write-back has no caller. It fails if a holder has the file open with `O_RDWR`, or if a fenced process opened such a descriptor.
- The close of the lock file collects dirty pages first. Otherwise they would be written after the fence had ended.
- A process that holds the same ranges again is not fenced meanwhile. Its lock call also collects first.
- Callers outside the daemon's PID namespace look alike, so one holder among them fences all of them.
- A shared lock fences nothing. Programs keep those for their lifetime, and could no longer save after a laptop's suspension. A program with such an exclusive lock now has that cost.

Not fenced: NFS clients, a service that writes for the holder, a descendant that was reparented, and the late write-back of a descendant that has exited.

## Expiry in two phases

A shard releases an expired session's locks only after the home shard has confirmed that every shard has committed the fence.

| Option | Why not |
|---|---|
| A second broadcast that permits the purge | Doubles the messages of every ended session, although few end with locks |
| The lock's shard fences all shards itself | Works beside 0.4.0, but is quadratic when a rack of lock holders dies |

These were not built. The shard asks only if its purge finds a lock, and goes on with other sessions. Nothing new is stored: a new home leader broadcasts again,
and a new leader of the lock's shard asks again. Until feature version 4 the purge does not wait.

`tests/models/two_phase_expiry.py` explores 284,724 states with leader changes, late messages, forced recoveries, the upgrade and a new shard, in about a minute.
The rules are safe and free of deadlock. It finds a violation with one phase, with a reply before the commit, if a recovered shard serves at once, and if the home shard trusts its own map.
It therefore asks the controller for the number of shards.

One violation remained: a shard that was created after the confirmation accepted the session until the next broadcast reached it.
[Its fix](../bugs/cluster/added-shard-accepts-expired-session.md) made the model six times as large.

**Cost.** The locks of dead clients stay while any shard or the controller lacks a quorum.

`LockFileFenceTest` evicts a holder that never learns of it, while up to three of seven nodes fail. It detects the planted bug `session.release_before_all_fences`.
87 of 200 random seeds with an absent client reached a confirmation. One seed failed, with an `ENOSPC` in its second second, and also with the wait disabled.

## Grants and releases

A grant reads the attributes of all open files concurrently, mostly from leases, and refreshes those that another client has changed.
Waiting for an unavailable file would stop every lock call of the mount, and skipping it would leave old pages. So after 2 s its pages are dropped, and its reads wait instead.
That [kept the old size](../bugs/mount-locks/grant-keeps-old-size.md), so the grant now waits.

A release writes back every other cached file with an `O_RDWR` descriptor, on one thread and with one read of `/proc/locks`. Concurrent releases share that.

- `fdatasync` would wait for the inode lock of one stream after another, so it uses `sync_file_range`.
- A file with a lease, or any on a mount without root, has its pages dropped. Skipping it would leave its stores behind.
- The kernel limits releases and write-backs together, so enough releases that wait for a write-back would block it. The release of a locked file is answered first.

Any lock can now drop [pinned pages](../bugs/mount-content/pinned-pages-dropped.md) of a file that has changed remotely. That had stopped two earlier prototypes.
It needs direct I/O into a mapping, which is far rarer than a lock file.

## The upload window

`UploadWindow` limits a client's unstored data to 250 ms of its measured rate, and leaves each file one piece. With a fixed 250 ms, a server that needs longer for one piece would
shrink the window in every round. The target is therefore at least twice the shortest delay, and the window at least two pieces.
Without the limit, the flush in `UploadWindowTest.StreamsFillASlowLinkWithAShortBacklog` waits for 63 pieces instead of at most 8.
A piece has 8 MiB with erasure coding, so the wait below should be about eight times longer there; that was not measured.

## Measurements

Three nodes on one shared machine, development builds, three alternating runs. Each cell is the range of the runs' medians. An isolated call follows a pause of 0.3 s.

| | Before | After |
|---|---|---|
| SQLite query, isolated | 34 to 41 ms | 29 to 39 ms |
| In a loop | 12 to 14 ms | 9 to 10 ms |
| Beside four streams at 100 Mbit/s | 11.3 to 11.6 s | 0.54 to 0.56 s, at most 1.12 s |
| Another mount's inserts meanwhile | 5.7 to 5.8 s, and "database is locked" | 0.48 to 0.58 s, no error |
| One stream without a link limit | 197 to 233 MiB/s | 285 to 345 MiB/s |
| `flock` and unlock in a loop, no other file | 1.6 to 2.3 ms | 1.8 to 2.1 ms |
| Beside 900 open files | 1.7 to 2.3 ms | 3.2 to 4.0 ms |
| The same in a changing directory, without leases | 1.6 to 2.6 ms | 14 to 16 ms |
| Beside one cached `O_RDWR` file | 1.7 to 2.3 ms | 2.8 to 2.9 ms |
| The same, isolated | 2.2 to 3.2 ms | 24 to 34 ms |
| Beside 100 of them, in a loop | 1.7 to 2.2 ms | 28 to 30 ms |

The stream's difference is noise: an earlier pair had 324 and 218 MiB/s. The isolated release paid for [reading `/proc/locks`](../bugs/mount-locks/own-open-breaks-lease.md), which [the review](../reviews/lock-files-and-expiry.md) mostly removed.
The earlier prototype took 269 to 411 ms for the last row. Files without a lease cost one request each; a batched request was not built.
