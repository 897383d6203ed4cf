# The directories of an inode's links

## Problem

The export around a file needs a path from the inode to the root. Release 0.4.0 had one field, `link_directory`, and only for a regular file that it had created or renamed
and whose links were in one directory. Every other file [kept the export in its handle](../bugs/access/058-nested-exports.md). A publish must not write another row.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A list in the inode row | Each write would rewrite up to 65,000 elements. |
| A count per inode and directory | A scan cannot tell whether it or a concurrent rename has already counted a link. |
| A row for every link from the first `link` call on | That call does not know the id of the existing link, which is 0 only for the original name. |
| The field for link 0, and rows for the others | An `O_TMPFILE` publish gets a row, and stored values of the field change their meaning. |
| The field for every link without a row | Chosen. Each stored value keeps its meaning, and recording a link is idempotent. |

## Invariants

- At least one link has no row. When the last such link is removed, a row moves into the field. So the field always names a directory that has a link, or that had the last one.
  Usage can be charged to it without a second field, and reclamation has no row to erase.
- The rows are on the inode's shard and change in the effect that changes its link count or time, so no transaction gains a participant. Splits do not touch them. They have snapshot history.
- An effect without a link id comes from a coordinator with feature version 3. It erases the rows and makes the field unknown. Unknown is safe; a wrong value gives `ESTALE`.

## Older data

The first design scanned each shard's bucket rows. A split can move entries behind the cursor of another shard, so it would miss them. Each shard now lists its own directories by cookie,
through the partitions. A rename can still move an entry behind a cursor, but records that link itself. Each page is one transaction per inode shard, which checks the entries and changes no
attribute, so it recalls no lease. An inode whose field is known costs only a read.

The controller starts the scan when every reporting node has a map of version 4, runs one request per node, and then sets `has_link_directories`. A node that returns with an older map and leads
a shard before it has the new one can still leave an unknown link. `fsck` reports that, and the authorizer falls back on the export in the handle or on the strictest rules.

The scan rewrites the row of each inode from before 0.4.0, which an existing snapshot then keeps. It waits while the cluster is full. Its duration at scale was not measured.

A forced recovery can return one shard's inodes to their state before the scan, while the map and the cursors of their directories' shards say that it is complete. So each cursor has the map's `recovery_nonce`,
and every recovery without lost shards repeats the scan. That costs one listing of all directories. Clearing `has_link_directories` was rejected: new NFS mounts would get a handle per export meanwhile.

## fsck

A directory per inode would take 8 bytes beside the present 2. Instead each inode has a 16-bit sum of hashes, from which its entries are subtracted. That misses one wrong field in 32,768.
Rows are compared exactly. A forced recovery can leave wrong directories, as it can link counts, and the same repair transaction corrects both.

## Tests

`LinkDirectoryTest` compares the rows with a model of random creates, links, renames, exchanges and removals, before, during and after an upgrade with splits and a crash.
Every simulation seed ends with `fsck`, which detects the planted bug `metadata.move_keeps_link_directory`.
