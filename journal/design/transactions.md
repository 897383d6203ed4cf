# Transactions: plans of checks and effects

## Problem

Rename, link, mkdir, rmdir, chmod of a directory and splits can span shards. The first design gave participants
semantic prepares that can fail with POSIX errors, and let a reader ask the coordinator about each intent that it meets.

## What was changed, and why

**All POSIX rules run at the coordinator.** It reads without locks; each read adds a check ("this entry is still X") to
the plan. Participants only compare and apply. A first sketch with errors raised by participants had a hole: an error
found on one shard and a success on another need not have held at the same instant, so `RENAME_NOREPLACE` could return
EEXIST for a source that never coexisted with the destination. An error is now a plan with checks and no effects, and
commits like any other. A cross-shard error costs two commits; errors are rare.

**A commit names its intents.** The first rule was "each prepare is sent once", which a duplicating network or a
retrying router breaks silently. Each prepare now gets an id from the participant, and the commit record lists those
ids. A duplicate has another id, so its query is answered "aborted". Prepares can use the ordinary retrying router.

**Readers wait, and do not ask.** A reader waits for the intents that existed when it arrived, normally one commit, and
ignores later ones, which cannot have committed before it arrived. One task per shard asks coordinators about intents
older than 100 ms. Asking per reader would send a hot directory's whole read load to the coordinator. The cost is that a
reader can wait up to the 500 ms prepare timeout when another participant has just died; later attempts probe that
shard first, without locks.

**The coordinator's own locks are volatile.** An attempt dies with its term, and so may its locks. They take part in
wait-die, which gives the coordinator's side the same freedom from starvation as logged intents.

## A deadlock found on paper

The first sketch locked the destination entry before planning, so that requests for one name queue. Planning waits for
intents, and an older transaction's prepare waits for the younger planner's lock: a cycle that only a timeout ends. The
queue is now a lock scope of its own that no transaction claims.

## A wrong assertion

Effects asserted that their rows exist, because the checks imply it. They do not on a deposed leader: simulation seed
163108 (one in 68,000) had one read an entry from another shard, whose inode its successor had created, and abort. Such a
commit could never have been acknowledged. It is now a conflict
(`DeposedLeaderSurvivesMoveOfInodeThatItsSuccessorCreated`).

## Wait-die did not prevent starvation

In `move --sessions 2000 --duration 8` single moves waited for up to 8 s, the whole run. The guess that retries lose their
age was wrong: they keep it. But age only orders locks, and a plan reads without them. A move into a directory that its
owner moves in a closed loop reads that pointer, and by its prepare a younger move has committed. Being older does not help
against a transaction that has finished.

Locking at each read would cost every operation, and could deadlock as above. Instead a failed operation *reserves* the
claims of its last plan before it reads again. A reservation is a lock request that is never granted: it waits for the
current holders, and then blocks younger claims only. It cannot deadlock, it is volatile, and the checks still decide, so
losing one is safe. A node of 0.1.0 refuses the new method, and the operation retries as before.

**The bound.** The first key that an operation reads is fixed. Once it is reserved, its value stays, so the second key is
fixed, and so on: each failed attempt extends the protected prefix by one read, or two attempts do for a cached pointer.
With r reads, younger operations cause at most 2r failures. Every other failure is due to an older operation, of which
there are finitely many, and the oldest has none. This assumes that an attempt takes less than the 500 ms that a
reservation lasts, as the prepare timeout already does, and that no split, which is always oldest, intervenes. Beyond that
load there is no bound: on 12 separate nodes of 2 cores at ac9edb8, with a median of 227 ms, the slowest move took 5.1 s.
A trace of a similar overload on one machine showed two to five attempts of up to 2 s each, and no split of the busiest
parent. That led to the [split by concurrency](directory-splits.md#moves-saturate-a-lane-below-the-rate-threshold), which
was not run on those machines.

`MoveIntoDirectoryThatKeepsMovingDoesNotStarve` fails without reservations. Its first version did not: with two alternating
parents a stale pointer is right again half of the time.

All figures below are from a shared machine of 32 cores with idle-priority compilers running. The pairs ran side by side,
so only their ratios count.

| Change | Moves/s without; with | Slowest move, ms, without; with |
|---|---|---|
| Reservations | 8,045, 10,269, 10,980; 7,377, 10,241, 10,544 | 1,567, 1,639, 1,350; 1,058, 820, 789 |
| One validation request per lane and shard for concurrent moves | 5,110, 6,725, 6,809; 6,026, 6,482, 7,702 | |
| Both, with the new split policy; 8 s, in turn | 24,143, 17,631, 15,990; 26,387, 29,746, 31,010 | 3,522, 5,018, 8,007; 711, 528, 887 |

Before the split by concurrency the last comparison gave 19,046, 19,632, 23,461 against 18,063, 19,375, 26,382, so most of
the gain in rate is that of splitting. Reserving after the second failure instead of the first was no faster. Erasing commit
records in one entry per 100 ms changed neither rate nor latency measurably, and was not committed.

## The latency of a cross-directory rename

Through a mount, such renames are serial per mount, so their rate is 8 over the latency of two lookups and the rename.
With 8 callers of the client library, at a round trip of about 0.2 ms:

| Call | Serial round trips | Serial syncs | Median, ms |
|---|---|---|---|
| Lookup | 2 | 0 | 0.43 to 0.49 |
| Create | 2 | 1 | 0.99 to 1.05 |
| Rename between shards: client, source entry, prepare and its replication, commit | 5 | 2 | 2.06 to 2.18 |

Two designs shorten it:

- **Built:** the source's shard reads the entry and logs its removal in one request, which leaves four round trips. The intent
  exists before the POSIX rules have run. They still run unchanged at the coordinator, and the attempt aborts unless its plan has
  exactly the prepared steps, so the conditions for this path affect only speed. It applies to the first attempt to give a file
  a free name, if the source directory is not sticky and no third shard takes part. The coordinator then takes its own locks
  by wait-die, since it already holds others. A node of an earlier release refuses the method, which costs one round trip.
  In the [simulation of 48 nodes](../performance/separate-machines.md#why-the-p99-rose-after-40-s) with split shots, the rename p99 fell from
  15.4 ms to 12.4, and the publish p99 from 27.9 to 25.2.
- **Not built:** logging the coordinator's part while the intents become durable saves a sync, about 20% by this table.
  It needs a new row, "committed if
  all these intents exist". During a rolling upgrade a replica of 0.1.0 that became leader would ignore that row and abort an
  acknowledged rename, so it first needs a cluster-wide format version.

`posix:rename_cross_directory` rose meanwhile from 1,897, 1,771 and 2,180/s to 2,632, 2,972 and 2,715/s at aa9580e, and
3,096/s in one run at cea259f, through changes outside this protocol. The goal is 3,500/s.
