# Snapshots

The options were compared by reasoning. The cost under `farm` and for deletions has not been measured.

| Question | Choice | Rejected |
|---|---|---|
| Where are old values kept? | A hook below every step copies a row at its first change in an epoch. Without snapshots it is not installed. | Code in each operation: repair, reclamation, splits and the encoder also write these rows. |
| How does a read name a snapshot? | Eleven bits of the inode number, so routing, proofs, tokens and both front ends work unchanged. That leaves 32,768 shards and 2^38 inodes per shard. | A field in every request, handle and cache key. |
| What does a create cost? | Nothing. Each shard logs its next inode number with the epoch, and a snapshot's reader hides entries of later inodes. | A history row that says "absent" for each new inode and name, which doubles a publish's rows. |
| What about transactions in flight? | The barrier aborts undecided attempts and waits for the intents of decided ones. | Epochs on transactions: an intent of an earlier epoch shares counter rows with later changes. |
| When may a shard resume? | After all have logged the epoch. | After all have suspended: a shard that still waits for intents could then resolve a later transaction into the snapshot. |

## Traps

- History must carry the last epoch that was ever logged, not that of the newest remaining snapshot. After the newest is deleted, a change would
  otherwise store its old value as an earlier snapshot's. The first model test missed this planted bug, because it deleted snapshots before any change.
- A chunk's verdict must ignore history that no snapshot needs, even before the purge erases it. The purge releases a block's chunks before it reaches
  their use rows, and the audit would drop the release.
- A directory that was moved into an export brought its `.snapshot`, and with it files that had been removed before the move. A confined client's
  lookup or listing there now walks the directory's ancestors in each snapshot, at one shard read per level.
- The shards remove a deleted snapshot up to a second apart. The random simulation showed that a lookup then reported damaged metadata.
- One directory of a snapshot has a path through each ancestor's `.snapshot`. Linux takes that for a move, so a mount gives each path its own
  node, and an NFS handle includes the directory through which it was reached.

A file records only the directory in which it was created, so `snapshot diff` sometimes has to list the whole tree. Recording the current one
would change the early prepare of a rename, which is on the path of a publish.
