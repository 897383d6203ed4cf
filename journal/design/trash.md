# Trash

## Problem

`rm -r` of a shot, or a publish over the wrong frame, could only be undone from a snapshot that happened to precede it.

## Design

The step that takes a file's last link appends a row to table 137 on the inode's shard, instead of an orphan row. The link count is 0, so usage, quotas, leases and snapshots treat the file as removed, and needed no change. The key is a sequence number that the inode also stores. One table thus serves the expiry in order and the lookup by inode.

`tests/models/trash_expiry.py` explores the 47 states of one file. It was written after the code, and fails without each of three rules: the check includes the sequence number, the expiry takes the inode's lock, and the reclaimer skips a trashed file, which a cycle can have listed while it was anonymous.

| Question | Chosen | Rejected, without a measurement |
|---|---|---|
| Directories | The row has the name and the permissions. The inode is reclaimed, and a new one is created. | The same inode: Linux marks a removed directory as dead, and its partitions are gone. It would keep extended attributes, quotas and exports. |
| Paths | The command follows the rows of removed directories up to a live one. | A path in each row needs reads of all ancestors in every removal. |
| Empty files | Kept, because marker files belong to a shot. | Skipping them saves a row each. |
| A name in use | The suffix `.undeleted-INODE`. | Skipping would leave no way to get a replaced file. |
| Time | The leader logs a tick every 1/64 of the retention, between 1 s and 1 min, while it has rows. | A wall clock that jumps would empty the trash. |
| Space | The controller decides; see below. | Expiring until the use is below 85% overshoots, because space returns up to a minute later. |
| Default | Off until it is set. | 24 hours in `init`: a cluster that is full reports `ENOSPC` minutes later with a trash, so the fault test `fill_disks` fails with one; see [the review](../reviews/trash.md). |

## Space

In the first design (f67dac07), each shard scaled its retention with the last report of free space. Nothing made a write wait for the trash, one low report emptied it, and the rows of directories expired independently of their files. On three disks of 768 MiB it kept none of 95 removed files of 4 MiB, although a quarter of the capacity was free.

Now leaders report the size of their trash, and `TrashMonitor` answers with a `TrashPressure`:

- While the trash has rows, and for 3 minutes after, its space counts as returning, so writes wait and `fallocate` counts it.
- A shortage must last 30 s. Then the level rises every 5 s, and a shard keeps (16 - level) / 16 of the most bytes that it had in this shortage. A new leader starts from its current bytes, so elections expire more than the level says.
- Rows of directories expire early only when every shard has a leader and reports no file. Otherwise they last the retention, which ends after that of their files, unless a file's shard had no leader for a time.

The test on real processes removes 380 MiB on those disks, fills them with another program's files for 12 s, and then writes 380 MiB at full speed while a node is killed. All 95 files survived the 12 s, and no write of the burst failed, in each of these runs:

| Version | Burst | Longest write | Cause of the delay |
|---|---|---|---|
| Timers in the controller's memory | 470 s | 86 s | The writer refilled each released part, and the 30 s began again. |
| A recurrence within 1 min needs no confirmation | 144 s | 54 s | Full disks move the controller every 10 to 30 s, which reset its timers. Neither version reported `ENOSPC` within 4 minutes once the cluster was really full. |
| The timers are part of `TrashPressure`, and the next controller continues them | 101 s | 53 s | The confirmation, and the reclamation. Further writes got `ENOSPC` after 225 s, and succeeded 9 s after a deletion. |

## Access

A directory of the same name and owner used to get the files, so a removed 0700 directory's files appeared in a new 0755 one. A row now has the permissions of its directory, and a restoration compares them. Refusing an incompatible directory was wrong too: the row of a later directory of that name recreates it in every run, which blocked the earlier one until it expired. It now gets the suffix, like a file.

## Wrong guesses

- The first version read the rows at once. Seeds 10 and 50 of the first 12 failed with "left the trash early". A removal is acknowledged before the inode's shard resolves its intent, so `undelete` now waits for the intents that exist.
- `fsck` began to check the chunks of trashed files, also as snapshots show them. A snapshot retains no chunk of a file without links, so 9 of 100 seeds with both features reported an unreadable chunk.
- The lookups of `undelete` had the 10 minutes of a snapshot's listing as their timeout. Two of those seeds lost such a request.

## Measurements

Server CPU per operation with the trash on, relative to off. Two clusters of three nodes ran the same open-loop load at the same time on a busy machine (`-O1`, tmpfs, no busy polling), and exchanged roles in each round.

| Workload | Four rounds |
|---|---|
| `hot-publish`, 1,500/s, 93% replace a file | 1.03, 0.94, 0.98, 0.93 |
| `hot-create`, 3,000/s | 0.96, 1.00, 0.98, 1.00 |
| `farm`, 2,000/s, about 90 replacements | 0.99, 0.98, 0.94, 1.02 |

The runs end before any expiry, so the trash has only deferred their reclamation. Earlier runs, one after another, with busy polling and including the setup, gave 0.97 to 1.17, 0.79 to 1.04, and 1.09 to 1.22. Restoring 11,920 files of one busy directory tree took 3.3 s.

Real processes also passed: mounts with `--kernel-cache-mode full`, Linux 6.1's NFS client, ACLs, quotas, snapshots before, during and after the removal, two concurrent restorations of 4,800 files during 15 node kills, and files of 0.4.0 with its mounts after an upgrade. So did a forced recovery to a replica that lacked a restoration and a removal.

## Open

- Truncated versions. A truncation to 0 would move inline data, tail and blocks to version rows of the same inode, with rows that retain their chunks; a restoration would copy them.
- Names other than the last of a file with hard links, and the extended attributes of directories.
- `undelete` reads every row of every shard, holds the recent ones in memory, and creates directories one at a time. `status` sends one request to each shard while the trash is on.
- A row has the size of its file at the removal. What a program writes to an unlinked file later is kept too, but is not counted until the cluster is full.
