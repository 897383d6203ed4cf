# Second independent test of the trash

The first test changed four mechanisms of [the trash](../design/trash.md): `TrashPressure` with waiting writes, the expiry after a shortage of 30 s, the order of directory rows, and the comparison of permissions. This one read them and ran them on real processes (`-O1`, a busy machine). The first three have no model.

## With the trash off

- A removal carries no `Removal` and writes no row. Every new field is the last of its aggregate and has its default, so the codec omits it. `returning_bytes` stays 0, so no write waits.
- What remains: each shard leader reads one absent row per second, `fsck` scans one empty table per shard, and the search for an orphan's remover reads its inode first.
- `check-upgrade` from 0.4.0 with three nodes passed. The new `status` and `fsck` work on a cluster of 0.4.0; `trash set` and `undelete` ask for the upgrade. `fill_disks` passed in 27 s.

## With the trash on

| Test | Result |
|---|---|
| `check-promises`, default faults, four nodes, a retention of 20 s | Passed, 168,407 calls |
| The same with five nodes and 24 hours | Passed |
| `check-promises fill_disks`, 24 hours | **Failed**: no `ENOSPC` within its 120 s. A copy of the script with longer limits got it after 304 s, and failed too; see below. |
| One of three or four nodes down for 75 s, also beyond `dead_node_timeout_seconds`; a restart of all but one; one disk full for 20 s | All 40 files stayed and were restored. |
| A stored cluster with trash rows, killed and started again | The tree returned with its inodes, content, ACLs and extended attributes. |

The delay of `ENOSPC` is the sum of the design's timers: 30 s, 15 times 5 s, and 3 minutes. It is why the trash is off by default, and it is in the known issues.

In the longer run, five renames to a longer name got `ENOSPC` as the wait ended, because a metadata disk had been below its margin for 30 s. The history of 36,157 calls had no other violation; the run ended before its `fsck`. A control without a trash, whose disks were full for as long, had no violation in 1,400,638 calls. Each ran once, and what used the margin is not known. The candidates are the rows and files of the trash's first 105 s, and the repetitions of the waiting writes.

## Access

**Fixed:** the comparison ignored the sticky bit. The files of a removed 1777 directory returned into a new 0777 one, in which every user could replace them.

**Not a bug:** a restoration compares no directory above the entry's own. A live ancestor is the inode that would be the ancestor had the file stayed, so a `chmod` or a move has the effect that it would have had on the file anyway. A control file that was never removed was exactly as readable. A removed ancestor is a row of its own, and is created again or compared. These replacements of a 0700 ancestor left the file unreadable for another user: a new 0755 directory, one renamed onto its name, one with an ACL, one of another owner, and a new one after the ancestor was renamed.

## Found by reading, and not reproduced

- A node keeps the last `TrashPressure` while it is cut off. If it leads a shard before its next report, it expires files for a shortage that has ended.
- Nodes learn of the end of a shortage at different times. Meanwhile one can keep a file while another omits the row of its directory, and `undelete` then does not find the file.
- The row of a directory can expire a tick before those of its files on other shards, with the same effect.
