# NFS opens: one commit, and four round trips per frame

## Logged holds without a second check

An open is logged at the client's home shard after the inode was seen to be linked. An unlink and a reclaim could fall
between the two, so the first design read the inode again after the commit. Instead, a home shard that has NFS
clients answers the reclaimer for a round only when that round is 5 s old, and a front end reads again only if its open
took more than 4 s. This assumes bounded clock rates, and removes one read from every open. It was [wrong when a clock stops](../bugs/space/stopped-clock-reclaims-open-file.md), and is gone.

Reading again was not enough. The reclaimer may have had its answer already and erase the inode just after the read,
and a resent create returns recorded attributes that look new. Both ended in ESTALE. A late or possibly resent open now
asks the inode's shard to keep the inode out of the current cycle. If it is gone, the open is undone and answered with
NFS4ERR_DELAY.

Repeating the OPEN inside the server, under a higher request index, was designed and dropped. A shard cannot tell
"superseded by the second attempt" from "superseded by a later request", so a late copy would have created the file
again. The client's own repetition has a new identity. What remains inexact: a create whose file was removed and
reclaimed before the client had a reply creates a second file.

## State ids are not cached

READ and WRITE first checked a 10 s cache in the lane, so a lane accepted a state id that another had closed.

| Option | Why not |
|---|---|
| CLOSE recalls the state from other lanes | After a failover, CLOSE would wait for the dead lane's lease. |
| Cache only while one lane serves the client | That is a lease too, and a new leader of the home shard would wait for it. |
| **Ask the home shard for every transfer** | Chosen. `hot-publish` went from 13,385 to 13,320/s, and from 993 to 1,035 us of CPU per frame; one run each. |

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
| NFS-Ganesha 4.3 | 8 |
| reelfs, 100 frames in a directory of one writer | 4: OPEN, WRITE, CLOSE, RENAME |

Persistent sessions contribute too: with them Linux creates with GUARDED4, and sends no SETATTR afterwards. The two gains
were not measured apart.

With `nconnect=4` a frame took 7.9 round trips: the client's previous change had gone through another lane, so the last
value that this lane had seen was old. A lane that sees a gap in the slot's sequence now reads the counter before the
mutation too, which gives 4 again, and 1,787 instead of 4,334 for an `rm -r`.

In a directory that many clients change, the read never finds an atomic change and would fan out over the partitions.
After three such results, or a read that takes 200 ms, a lane skips it for a second, and reports a random value that no
change attribute has. The first version had no timeout: a node without quorum waited 3 s for the counter and then 3 s
for the mutation, and missed the 5 s within which it must refuse.
