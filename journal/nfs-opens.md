# NFS opens: one commit, and four round trips per frame

## Logged holds without a second check

An open is logged at the client's home shard after the inode was seen to be linked. An unlink and a reclaim could fall
between the two, so the first design read the inode again after the commit. Instead, a home shard that has NFS
clients answers the reclaimer for a round only when that round is 5 s old, and a front end reads again only if its open
took more than 4 s. This assumes bounded clock rates, as leases do, and removes one read from every open. An open that
was delayed for longer, of a file that was removed meanwhile, can end in ESTALE.

Reads and writes check their state id against a 10 s cache in the lane, which OPEN fills and CLOSE empties.

## Share reservations

Opens are spread over home shards, so comparing each open with all others would be a fan-out per open. Only opens that
deny access pay: they mark the inode at every home shard, and only opens of a marked inode fan out. Two conflicting
opens that race can both be refused.

## change_info4

When `atomic` is false, Linux discards the directory's access cache and revalidates its names after every create and
rename. The shards do not return the directory's counter with a mutation. The front end therefore reads the counter after
the mutation (for OPEN, while the open is being logged) and compares it with the last value that the lane has seen. If
the difference is exactly the mutation's own, the change was atomic.

| Server | Round trips of Linux 6.1 per exclusive create, write, close and rename |
|---|---|
| NFS-Ganesha 4.3 (an earlier count, not repeated here) | 8 |
| reelfs, 100 frames in a directory of one writer | 4: OPEN, WRITE, CLOSE, RENAME |

Persistent sessions contribute too: with them Linux creates with GUARDED4, and sends no SETATTR afterwards. The two gains
were not measured apart.

In a directory that many clients change, the read never finds an atomic change and would fan out over the partitions.
After three such results, or a read that takes 200 ms, a lane skips it for a second, and reports a random value that no
change attribute has. The first version had no timeout: a node without quorum waited 3 s for the counter and then 3 s
for the mutation, and missed the 5 s within which it must refuse.
