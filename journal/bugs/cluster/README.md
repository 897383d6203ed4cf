# Bugs of consensus and membership

**Invariants.** A failure that both the old and the new voters tolerate is tolerated during the change. A command runs at most once.

**Rejected.** [Removing the old voter first](070-even-voter-count.md) leaves two. [A condition on the map's version](037-command-runs-twice.md) does not fence a command that changes nothing. [Asking the home shard before a first change](036-expiry-forgotten-by-new-leader.md) makes every shard depend on it.

- [After a leader change, an expired session overwrote the next lock holder's files](036-expiry-forgotten-by-new-leader.md)
- [One `snapshot delete` ran twice, and destroyed a new snapshot of that name](037-command-runs-twice.md)
- [The merge procedure deleted an intact replica first](040-merge-deletes-replica.md)
- [A voter change gave one node or one rack half of the votes](070-even-voter-count.md)
- [One partly connected node blocked cross-shard renames](072-partly-connected-node.md)
- [Under load with slow syncs, a learner was never promoted](073-learner-never-promoted.md)
- [After a power cut, a voter with a hung disk blocked the election of the other four](074-hung-voter-blocks-election.md)
- [A node that died during its rebuild was never replaced in a moving shard](077-dead-member-during-move.md)
- [A shard's move to a hung disk was never cancelled](079-hung-shard-destination.md)
- [Connections took every descriptor](081-descriptor-exhaustion.md)
- [Waiters on one file's locks caused continuous elections](082-lock-waiters-cause-elections.md)
- [After an outage between two merges, `node merge` never finished](085-merge-never-finishes.md)
- [Handing a lock to its waiters, and `reelfs locks`, took quadratic time](097-quadratic-lock-handoff.md)
- [A removed node of 0.2.0 stayed a gateway](112-removed-old-node-serves.md)
- [The status page and `status` misled during an outage](135-status-misleads-in-outage.md)
- [Two of three rebooted nodes serve nothing (open, no safe fix)](140-two-rebooted-voters.md)
- [A voter that missed a shard's creation does not count after another voter is lost](absent-founding-voter.md)
- [Concurrent hard links to one file stopped completing](concurrent-links-livelock.md)
- [A drain keeps a voter that has just failed, and drops a working one](drain-keeps-failed-voter.md)
- [A draining node that fails is never declared dead](failed-draining-node.md)
- [A node that accepts no connections is never declared dead](firewalled-node-keeps-its-copies.md)
- [After a power cut, a hung voter's pre-vote made elections fail](hung-voter-grants-pre-votes.md)
- [The answer to a TLS key update stayed unsent](key-update-answer-stays-unsent.md)
- [A partition above 32,768 entries never splits](large-partition-never-splits.md)
- [A shard stopped after its leadership went to a replica with unapplied entries](leader-with-apply-backlog.md)
- [Requests to `.snapshot` waited for lost machines](map-confirmation-waits-for-lost-nodes.md)
- [A merge skipped the import of a slow former directory](merge-skips-slow-directory.md)
- [`export list` and `snapshot list` answered from an old map](minority-lists-old-map.md)
- [A mount does not find the few nodes that it still reaches](mount-misses-reachable-node.md)
- [A paused candidate of release 0.2.0 overwrote acknowledged entries](old-candidate.md)
- [An older release on an empty data directory joins an upgraded cluster](old-release-joins-upgraded-cluster.md)
- [Two outgoing voters exchanged the leadership at every tick](outgoing-voters-exchange-leadership.md)
- [Calls stalled while two groups of nodes shared only one node](partition-with-one-bridge.md)
- [Removed racks and dead nodes misled the planner and `node add`](removed-nodes-still-count.md)
- [The upgrade procedure could stop a majority](runbook-restarts-nodes-together.md)
- [A shard that shrank to three voters could keep one with a hung disk](shrinking-keeps-hung-voter.md)
- [A client could keep a dead connection for 96 s](silent-connection-outlasts-session.md)
- [Lookups took 24 s during a rolling restart (not traced)](slow-lookups-in-rolling-restart.md)
- [Two short stalls of a slow disk made its node dead](slow-node-declared-dead.md)
- [`stat` of a split directory returned neither the old nor the new time during `utimens`](split-directory-false-mtime.md)
- [A node with a stalled disk installed no map after an upgrade](stalled-node-misses-maps.md)
- [`node remove` never returned for a node with a hung metadata disk](stalled-node-removal-hangs.md)
- [`status` failed once after the merges of an upgrade (not reproduced)](status-fails-after-merge.md)
- [`status` and `safe-to-stop` ignored a change of the voters](status-ignores-transitions.md)
- [A surge on very slow servers stops their service for a while](surge-stops-service.md)
- [Two firewalled nodes of five are never declared dead](two-firewalled-nodes-stay-active.md)
- [A leader that accepted no new connections blocked its shards and expired live sessions](unreachable-leader.md)
- [A lock call took 15 s, and calls stalled for 11 s (open)](untraced-stalls.md)
- [A leader's background task ended silently at its first error](background-tasks-end-silently.md)
- [After an outage, a client needed minutes to find the only node that it reached](client-searches-too-slowly.md)
- [A new leader loaded its NFS opens in quadratic time, and meanwhile expired connected clients](leader-start-expires-connected-clients.md)
- [Feature version 4 gained fields after its release](released-format-gained-fields.md)
- [While commits stalled, the healthy leader grew by 23 GiB per hour](stalled-commits-exhaust-memory.md)
- [While commits stalled, connected clients lost their locks](stalled-commits-expire-connected-clients.md)
- [A `chmod` of a widely cached directory caused elections, and a recursive one slowed moves](chmod-of-wide-directory-causes-elections.md)
- [Handshakes of 3,000 clients outlast an overload, and sessions expire (partly fixed)](handshake-storm-outlasts-overload.md)
- [Each lock call on a file took time in proportion to its holders and waiters](locks-of-one-file-are-quadratic.md)
- [A queue of thousands of changes for one name or inode stopped draining](queue-for-one-name-collapses.md)
- [Three appended fields broke the rolling upgrade](appended-fields-break-upgrade.md)
- [Above 262,144 locks on a shard, each lock call reloaded all locks of its file](lock-cache-thrashes.md)
- [A hung first lane blocks the removals of its node's other lanes (open)](hung-lane-blocks-removals.md)
- [A shard that was added after an expiry accepted the expired session](added-shard-accepts-expired-session.md)
- [A change that a program cancels in the client library can apply later (no fix is possible)](cancelled-change-applies-later.md)
- [A lock call rewrites all locks of its session on the file (open)](lock-call-rewrites-session-row.md)
- [A large partition does not split below 4 GiB of free space (open)](large-partition-needs-free-space.md)
- [`status` did not say why the drain of a node waited for ever](node-drain-hides-unreadable-range.md)
- [A lost machine could not be replaced without a spare node](lost-machine-has-no-files.md)
- [Hedged calls tripled the load of a saturated lane (open)](hedges-multiply-a-saturated-lane.md)
- [Mounts stayed on a node that lacked half of its CPU time (open)](mounts-stay-on-a-slow-gateway.md)
- [Sustained creates in one directory slow down (partly fixed)](sustained-creates-slow-down.md)
