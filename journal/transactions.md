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
