# The design of the simulation and the checker

**Problem.** 100,000 seeds need about a second each, yet a seed must contain races, and faults in the middle of them.

| Decision | Reason |
|---|---|
| Sessions act in bursts every 250 ms, and faults start within 5 ms of a burst. | Timeouts need tens of virtual seconds. Continuous load for that long would be hundreds of thousands of calls, and evenly spaced calls would never overlap. |
| A partition holds frames and delivers them when it ends. | That is what TCP does, and it produces the late copies of requests that must not run twice. Loss is a separate fault. |
| A trigger fires at a coverage site with probability 0.2 divided by the site's visit count. | Arming one of the sites reached so far never hit the rare ones: `raft.snapshot_committed` had no crash in 700 seeds. |
| A work item runs at one instant, and a crash can be armed for its next sync. | No threads or fibers are needed to stop between a write and its sync. |
| One linearizability search, with three models. | Lost writes, repeated requests and conflicting locks are all histories that no order explains. |
| A legal read is linearized without branching. | It cannot make another call illegal, so the search branches only over mutations. |
| Each seed runs in a child process. | A failed check is then one failing seed, with its message. |

**Cost.** 4,000 seeds made 9.4 million checked calls in 111,000 virtual seconds and 885 million events. In runs of 100 to
700 seeds on a busy machine, a seed took 0.6 to 0.7 s of CPU. The profile is flat: no function has more than 5%.

**Bugs found.**

| Bug | Seeds | Fix |
|---|---|---|
| A shard added to a running cluster never got a leader if one founder lost its disk first. | 4 of 1,400 | See `raft-rollback.md`. |
| The same, if the first candidate failed after the others had voted. | 2 of 4,000 | See `raft-rollback.md`. |
| An isolated node refused after 6 s, not 5: a coalesced read waited for the running fetch and then for its own. | 8 of 1,000 | `ReadCoalescer` shares a refusal with the waiting reads. |

**A wrong guess.** One failure was the injector's own. It restored a backup taken before a node had given its disk an
identity, which is a lost disk and not a rollback, and then cut all power. The cluster waits by design in that case.

**100,000 seeds.** Seeds 100,000 to 201,999 ran on successive builds, as fixes landed, with about 2,300 checked calls each.
Four failed. They were not all run again on the last build.

| Seed | Failure | Fix |
|---|---|---|
| 105606 | A read returned EIO while the only copy was on a leaving group member. | [chunk-repair.md](chunk-repair.md) |
| 138817 | A client lost its lock after 46 s away. | [sessions.md](sessions.md) |
| 163108 | A deposed leader aborted. | [transactions.md](transactions.md) |
| 176862 | A new leader did not serve for over 20 s, and `fsck` timed out. | With the simulation's tiny cache it applied its backlog at one write-back cache per tick. A blocked apply now retries after 2 ms. The same trace passes with the retry enabled for that term; there is no scripted test. |

The first guess for the last one was a stale leader hint in the router of `fsck`; changing that changed nothing.

**After release 0.1.0.** Of 14,000 seeds from 2,000,000 at 50da8d4, four failed with [a lock that was never granted](placement.md).
59,500 seeds from 2,014,000 then passed at 5d8e663. The later conditional deletions are sent only by mounts, so no seed runs them.

**100,000 seeds on one build.** Seeds 4,000,000 to 4,099,999 ran at 32c8da1, with 254 million checked calls. None gave a wrong answer
or lost data, but two, 4077239 and 4078510, ended with shards that had no leader for ever. In both, a disk was wiped, `status` reported
health a moment after the node's restart, and the injector then took another node's disk or power. `status` asked only whether each node
had a current voter. That is also true while the old disk is still a fourth voter, or its removal has not reached the followers, and
the group then survives no further loss. An operator who waits for health between two nodes could have done the same. `status` now
excludes both states; which one each seed was in was not traced. With that change alone both seeds pass, and the injector is unchanged.
So do 60,000 seeds of the same range at e41f60b, those two included; the others were not run again.

**100,000 seeds without a failure.** Seeds 1 to 100,000 passed at bc226a8, with 252 million checked calls and the
[changed listing check](listings.md). The one later change of behavior, 9e85ec5, is in the accept loop of real sockets, which no seed runs.
