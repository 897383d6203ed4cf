# Finding rewritten data after a forced recovery

## Problem

Only a shard's log recorded where an encoding or a compaction had put data. `recover` discards part of that log, so its survivor named deleted chunks.
Release 0.4.0 [kept the old chunks](../bugs/recovery/recover-from-hung-replica.md) for an absent voter. That needs bounds, each bound was a loss, and it held space whenever a node was down.

## Design

1. A rewrite commits its plan, with a stamp, before it writes. Every copy and fragment stores a label: that stamp, the file's change counter, and its file ranges.
2. A recovered shard looks up every chunk in the indexes. It rebinds an unreadable extent to a label whose plan the survivor lacks, or whose logged plan has that extent as its source.
   Certainly identical bytes come first, and then the newest label.
3. If the survivor has a result that was never committed, the extent returns to the logged source or tail.
4. Until a file is checked, its older chunks are undecided. That lasts while an absent disk may have the data.

The leader does this with a logged cursor, so a crash of the command or of the node does not matter. Bytes from a later version make `fsck` report `mixed_content`.

| Option, not built | Why not |
|---|---|
| The change counter as the order | Any change between the recovery and the rebinding raises it above all labels. |
| Source chunk ids in the label | By calculation, 30 KB of index per stripe of 64 KiB writes. The logged plan has them for the few rewrites that need them. |
| A label for a moved tail | A survivor without the move has the tail. |
| The label as a separate chunk | It would be on the metadata disks that have just been lost. |
| `kReferenced` during the search | Every disk would need a second check of all chunks. |

## The model

`tests/models/chunk_labels.py` found no violation in 300,000 runs of 60 steps, and finds one without each of its rules.
The first design failed at seed 115: a former leader survives with the uncommitted move of a tail, whose chunk the others have collected. Hence rule 3 covers tails.
Preferring the oldest label took bytes from the discarded log of an earlier recovery.
Seed 634,911 of a longer search lost an unchanged byte, so [each rebinding is logged too](../bugs/recovery/second-recover-loses-rebinding.md).

`ChunkRecoveryTest` checks the same properties on whole simulated clusters. One early run lost unchanged bytes, and did not recur after an unrelated change, so its cause is from reading:
a returning dead disk had the labelled chunk, but had left its group, so the chunk counted as unreadable and the search as complete. Such a label now keeps the search open.
Of 85 later seeds none lost a byte. 16 of them stopped because the controller had lost every present replica, which `recover` does not handle.

## The other parts

- **Surplus names.** The inode can be on a shard that was not recovered, so a flag in the map suspends all reclamation. `fsck --repair` clears it unless two scans find an inode with more entries than links.
  A surplus name that was renamed during the scan [could be missed](../bugs/recovery/repair-misses-renamed-surplus-name.md).
- **Empty shards.** The lost counters are unknown, so the map bounds the recovery epochs, and the shard skips the largest count for each. Eight uncounted recoveries are assumed if an earlier release ran any.
  The map must list the new voter: without that, no caller found the leader. This replaces `lost_shards`.
- **A partly corrupt chunk** has its own finding, so that the procedure for lost data neither deletes its file nor [waits for ever](../bugs/recovery/lost-data-procedure-never-finishes.md).

## Costs, not measured

A rewrite has three log entries instead of two, and the move of a tail two instead of one. Each repaired chunk needs one more request, for its label.
Nodes of 0.4.0 cannot store labels, so `ReplacedChunkReleaser` stays for feature version 3 and for its rows.
