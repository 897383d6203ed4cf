# Usage and quotas

**Problem.** One show filled the cluster, and saving another show's script left 0 bytes. At 900 million files, `du` would take three days.

**Design.** Totals per directory, which a move does not relabel. [The internals](../../docs/internals/metadata.md#usage) describe the reports, and [the manual](../../docs/quotas.md) the rules.
`tests/models/usage_reports.py` explores the 48,213 states of one total with late, lost and repeated messages. It fails without each of three rules: late batches are refused,
the parent is logged before the first report, and a reply clears the mark only if the value is still the reported one.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where a charge is derived | `StepObserver`, from the staged writes after a step's body | Calls at the 15 places that write inode rows are easy to forget. A hook at each write would read, and so restart steps after their side effects. |
| How the hook avoids reads | It writes a delta row, whose table the leader has in memory. The row is also the durable mark of pending work. | Updating the directory's sum needs a read, which is a disk read in a cold directory. |
| Which reply counts | One batch per receiver is in progress, and its reply is compared by value. | With a change counter, as first planned, the retraction of a directory that changes every second would never count, so a shot that moved during its render would not arrive. |
| Batches per second | One per receiver that has a changed source | With the planned limit of 16, a shard with 576 receivers would need 36 s for each level. |
| Upgrade, forced recovery, repair | One mechanism: a new generation erases the rows and counts again. | Resending only the contributions is faster after a recovery, but would be a second path that rarely runs. |
| What a shard caches | Parent pointers: 10 s to admit; a refusal reads them again | Cached verdicts would delay every change of a level by their age. |
| Confirmation of an excess | 15 s | The planned 30 s leaves 45 s only for trees of about 10 levels. |
| Bytes | The size without holes | One sparse file would exhaust a quota of apparent sizes. |
| The check of the inodes by `fsck` | At the leader, whose hook keeps the partial sums current | Pages that are read at different instants cannot be compared while a directory changes. |

Refusing truncations at the highest level does not protect a save by itself: the level can begin between the truncation and the writes. So a truncation records a `RewriteAllowance` in the inode.

## A wrong guess

Shards first took the generation from the map. `PartialRecoveryTest.EmptyShardIssuesNoInodeNumberAgainAndTheTreeIsRepaired` then ended with one file too many in the root's total.
The likely sequence: the lost replicas of a shard that had restarted empty returned, elected a leader among themselves, counted their discarded inodes for the new generation, and reported them.
Batch numbers do not help there, because the new shard has sent that receiver nothing. The controller now tells each shard to count, and the test passes.
Replicas that return during that count could still receive the request. `fsck` finds the result, and its repair counts again.

## Cost

`dev` builds on three nodes, on a machine with a load of 30 to 57. The servers' CPU time per operation, in µs, alternately before and after:

| Workload | Before | After | Samples with a frame of `usage::` |
|---|---|---|---|
| `hot-create`, 64 sessions | 113, 130, 117, 111 | 116, 113, 116, 117 | 1.4% |
| `hot-publish`, 64 sessions | 450, 452, 479, 466 | 558, 475, 526, 468 | 1.0% |
| `farm`, 8 mounts at 2,000 calls/s | 418, 382, 592, 448, 518, 523, 490 | 456, 406, 717, 464, 542, 470, 456 | 1.0% |

These runs are too noisy to prove the limit of 5%, and `hot-publish` was higher in all four. The profile omits the replication of the additional rows and entries.
A `farm` run of 8 s, with the creation of its tree, logged 42,700 to 44,400 entries instead of 37,600 to 37,900. The reports cost per changed directory and second, not per operation.

## Open

- In `hot-publish`, the count [costs 4%](../performance/publish-rate.md#the-usage-count-in-hot-publish) on a busy machine. The time of a count at full size, and the reports of several hundred shards are not measured.
- While any quota refuses creates, the first create in a directory in 10 s reads that directory's uncached ancestors one after another, in every show.
- Quotas admit changes during a new count, until it has reached their limits again.

Later changes are in the [review](../reviews/usage-and-quotas.md).
