# Bugs of `recover` and `fsck`

**Invariants.** A recovery reuses no identifier, and fences every session before it releases a lock. `fsck` never calls lost data intact.

**Rejected.** [Releasing a lost home shard's locks without a fence](recover-leaves-holder-unfenced.md) lost data. [A fixed range of inode numbers per epoch](038-recover-reuses-inodes.md) is too small.

- [`recover` issued inode numbers again](038-recover-reuses-inodes.md)
- [`recover` issued session ids again](039-recover-reuses-sessions.md)
- [Nodes that `recover` declared lost served a divergent tree if they returned (partly fixed)](049-lost-nodes-return.md)
- [After `recover`, a split directory blocked its callers](084-damaged-directory-hangs.md)
- [`fsck` reported intact chunks during a drain](126-fsck-during-drain.md)
- [`fsck` missed damaged snapshots](126-fsck-misses-snapshots.md)
- [After `recover`, the incremental backup missed changes](backup-after-recover.md)
- [A leader whose rows were known to be wrong kept serving](divergent-leader.md)
- [`fsck` reports a readable last copy as lost](fsck-misjudges-last-copy.md)
- [The runbook deleted readable files that `fsck` named](fsck-names-readable-files.md)
- [`fsck` reported a lost chunk as degraded](fsck-omits-lost-file.md)
- [`fsck` called lost snapshot data degraded](fsck-omits-lost-snapshot-data.md)
- [A lock taken after a recovery is never released](lock-after-recover-stays-held.md)
- [Reads of lost stripes blocked during a handover](lost-data-blocks-reads.md)
- [The procedure for lost file data did not finish](lost-data-procedure-never-finishes.md)
- [A mount whose home shard was lost could not write to recovered shards](lost-home-shard-blocks-mount.md)
- [The cluster map of a lost node replaced the recovered one](lost-map-replaces-recovered-map.md)
- [Lost voters won an election in the term of a recovery](lost-voters-outrank-survivor.md)
- [`recover` lost files that had only been encoded meanwhile (partly fixed)](recover-discards-encoding.md)
- [`recover` discarded locks without telling their holders](recover-discards-locks.md)
- [`recover` from a replica with a hung disk lost encoded files](recover-from-hung-replica.md)
- [`recover` skipped shards that were changing their voters](recover-ignores-joint-consensus.md)
- [A recovery released a lock without fencing its holder](recover-leaves-holder-unfenced.md)
- [`recover` loses the compacted part of a truncated stripe](recover-loses-partly-compacted-stripe.md)
- [A recovery released the lock of a running reader](recover-releases-lock-of-reader.md)
- [After `recover`, a schedule created a lost snapshot again](recover-reuses-snapshot-name.md)
- [`recover` succeeded although it had skipped a shard](recover-skips-shard-silently.md)
- [One shard without a survivor prevented the recovery of all others](recover-without-survivor.md)
- [Recovered shards never regained five voters](recovered-shards-are-not-rebuilt.md)
- [About 40 recoveries exhausted a shard's inode numbers](recoveries-exhaust-inode-numbers.md)
- [`recover` restored a removed export](recover-discards-newer-map.md)
- [`recover` lost the names of old files whose directory had split](recover-discards-split.md)
- [The repair missed a surplus name of a file that was being renamed](repair-misses-renamed-surplus-name.md)
- [A second `recover` could lose bytes that the first had rebound](second-recover-loses-rebinding.md)
- [A second survivor did not learn of a recovery](second-survivor-misses-recovery.md)
- [Reads fail after `recover` has discarded a truncation (no fix is possible)](discarded-truncation.md)
- [A `recover` that has failed can still recover a shard (no fix is possible)](failed-recover-takes-effect.md)
- [`import` replaced a file that had been saved after its listing](import-replaces-newer-save.md)
- [A survivor that had missed a recovery repeated its epoch](survivor-repeats-epoch.md)
- [`recover` failed if the controller had lost every replica](controller-without-survivor.md)
- [`fsck` kept reporting deleted files, and did not name the others](fsck-reports-trashed-files.md)
- [`.snapshot` omitted a snapshot that its shard had lost](missed-snapshot-is-omitted.md)
- [The repair of `recover` undid later removals](repair-revives-removed-files.md)
- [The repair made no progress above 2,000,000 inconsistent rows](repair-stops-at-two-million-suspects.md)
- [A split during the repair stalled `recover`, and made replicas diverge](split-during-repair.md)
