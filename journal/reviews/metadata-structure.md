# The structure of `src/metadata`

**Problem.** Every component of a shard leader held a `ShardLeader&` and reached any other through it. An independent reading counted 28 of 60
dependencies between the directories as pointing upward. Deduplication was written three times, and only a comment forbade a read after a side effect.

| Option | Verdict |
|---|---|
| Give each component the leadership, router, options, clock and task scope one by one | Not built: five more arguments for each of 17 classes. |
| Transactions without I/O, as in the Raft core | Not built. The simulation already runs them deterministically, and the rewrite would touch the most checked code for no measured gain. |
| A `LeaderContext` that leads to no component, and other components as constructor arguments | Chosen. `scripts/check-layers` now rejects any cycle in the module. |

Two dependencies really point upward. Effects must wake the splitter and the orphan reclaimer, which is the two-method `EffectObserver`.
Reports of open inodes must include NFS opens, which the request's handler now passes in.

`evaluate_once` deduplicates for inode and NFS mutations. Planned mutations keep their own two calls, because they look the reply up before planning
and record it in a later step.

`View::end_reads` makes a later read fatal, whether or not it misses the cache. A list of deferred actions was rejected, because an action would
need its own copy of the entry name, on the path of every create.
