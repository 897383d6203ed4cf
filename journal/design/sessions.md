# Sessions: expiry in ticks, whole-set broadcasts, and report rounds

The options were compared by reasoning; the losing ones were not built.

## Expiry

A deadline on the leader's clock would expire every session after the whole cluster was paused. The leader counts ticks
instead, each at least 1 s long and each ending with a ReadIndex round, so any pause counts as one tick. The timeout is
70 ticks: the promised 60 s, the 3 s keep-alive interval, and 7 s for a keep-alive that was delayed by a failover before
the client went away. Keep-alives are not logged; 9,500 sessions send about 3,200 per second.

## Expiry across leader changes

At first every leader counted from 0. Four of 14,000 seeds never released a dead client's lock, because the balancer moved
the home shard's leader more often than every 70 s ([placement](placement.md)).

| Option | Why not |
|---|---|
| Log every keep-alive | 3,200 writes per second in an idle cluster |
| Pass the timers on in a leadership transfer | Does nothing for a crash, and needs a new message |
| Log the wall time of the last contact | Compares the clocks of two machines, and counts outages |
| One row with all idle sessions | Each of 3,000 returning clients would rewrite it |

So a session gets a row when it has been idle for 10 s (35 s for NFS, whose idle clients are silent for 20 s), and while such
rows exist each tick logs the shard's count. The counted intervals of two leaders are disjoint in real time, since a tick
is in the next leader's log only if it ended before that leader's election. Three rules keep the 60 s:

- The step that acknowledges a contact erases the row. Erasing it at the next tick would let a crash in between undo the contact.
- A leader of an older release acknowledges contacts and leaves the rows. The count's row therefore has its term, and is
  used only if the log entry before the new leader's first has that term. Comparing with the current term minus one would
  discard the count after every split vote.
- An inherited idle time is at most 60 s, so a client that returned during the election has 10 s to find the leader.

Expiry thus needed one term of about 11 s at its start and one at its end, where it had needed one of 71 s. With a fault every 7 s
[that was still too long](chunk-reclamation.md). A native session that has not contacted a new leader now gets its row after 3 s, and the
last rule postpones an expiry by at most 20 s in all.

## Telling the other shards

Storing the expired set at the home shard would rewrite it on every close, which is quadratic when 8,000 sessions close
in random order. It is derived instead: the issued ids minus the live rows. A close erases one row. At most once per
second the home shard sends the whole set to every shard that lacks the current version, and the receiver logs only if the
set adds something. Leader changes, lost messages and new shards need no state of their own. The set has at most one more
interval than there are live sessions.

The price: steady churn costs every shard about two small commits per second for each home shard that has churn, and a
lock that was not released before the close stays for up to a second longer.

## Reclaiming unlinked files

Sending the orphans' ids to the home shards makes the messages grow with the unlink rate. The shard asks each home shard
for a new round, and then for the inodes of that shard which are held, so a cycle costs the same for one orphan as for a
million.

A round is (term, counter). That order is safe only if no later leader began a round before the unlink, so beginning a
round needs ReadIndex. With it, a cycle can continue across a change of the home shard's leader.

Measured with `bench hot-publish --sessions 2000 --duration 20 --frame-space 2MiB` on 3 local nodes, while other processes kept
the 32-core machine at a load average of 70 to 85: 13,400 replaced files per second, 270,000 in all. `fsck` counted
117,600 orphans right after the run, which is about 9 s of unlinks, and none 9 s later. Higher rates were not measured.

One dead client delays all reclaiming until it expires, and so does a home shard without a quorum. A cycle is
[logged](chunk-reclamation.md), so that this wait survives leader changes.

## Planted bugs

| Bug | Fails |
|---|---|
| `session.skip_fencing` | `ExpiredSessionIsFencedBeforeItsLockIsGranted` |
| `session.reclaim_held_inode` | `HeldInodeSurvivesLeaderChangesUntilReleased` |
| `file.ignore_lock_conflict` | `ClientAwayFor59SecondsKeepsItsLock` |

## A lost keep-alive shortened the 60 s

In simulation seed 138817 (one in 50,000) a client lost its lock after 46 s away. The expiry came 70 s after a period of
frame loss, not after the client left: every concurrent attempt of one keep-alive had evidently been lost, and an attempt
waits for 30 s. A keep-alive is now abandoned after 4 s and sent anew (`LostKeepAlivesDoNotDelayTheNextOnes`).

## A create without a reply stopped all reclamation

A create may open an inode whose number its session does not know yet, so the session reported no new round until the reply came. One
create that waited for an unavailable shard thus kept every unlinked file of the cluster.

Giving up the protection after a timeout would return a descriptor of a reclaimed inode. Naming the create's shard is not possible, because
the directory may split meanwhile. But an inode records the directory in which it was created. A session now reports the round together with
the directories of its older creates, and a shard reads its orphans' rows only in a cycle that has such a report.

A session's home shard without a quorum still stops reclamation, since its sessions may hold anything.
