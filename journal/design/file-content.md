# File content: an inline prefix, extents in block rows, and a two-epoch fence

The options below were compared by reasoning. None of the losing ones was built, and of the defaults only the
[inline limit](../performance/file-data-speed.md#the-inline-limit) has been measured.

## Where extents live

One extent list per file makes a write cost O(file). One row per extent makes every read a range scan, which the row
cache cannot serve and which costs a RocksDB iterator. One row per 4 MiB block makes a read at most two point gets, and a
sequentially written block has four extents.

Inline data is a prefix of the file that no extent overlaps. Letting extents overlay it was rejected: small writes
would split those extents without bound in a region that compaction cannot merge.

An append does not know its offset, so the gateway cannot know whether it fits inline. It sends the bytes, and the shard
answers "write a chunk with epoch E" if they do not fit. A stale epoch gets the same answer, so there is one retry path.
The cost is one extra shard round trip, without a commit, for each small append to a large file.

## Is a chunk referenced?

The collector knows the inode and the nonce, not the offset. A reference count per chunk needs a read for each released
chunk, and a step restarts at every uncached read: erasing 16 fragmented blocks could restart thousands of times. A chunk
is used by at most two adjacent blocks, so each of them gets its own row, keyed by the parity of the block index. Both are
written and erased blindly.

## Truncating a huge file

Erasing a terabyte is about 260,000 block rows and a million chunk rows, too much for one log entry. Generation numbers
in the block rows would need a list of truncations per inode. Instead the truncation records one range of blocks that
read as holes, and a background task erases it in ascending order. A write into the range waits, so a writer that starts
again at offset 0 follows just behind the erasure. A second large truncation waits for the first.

## Compaction under concurrent writes

Committing only if the block is unchanged starves under exactly the load that fragments blocks. The commit instead
substitutes the new chunk wherever the old extents are still in place. Gaps become zeros, because a pattern of alternating
bytes and holes could not be merged otherwise. Above 128 extents a block is compacted; at 1,024 its writes wait.

## The fence

Raising the minimum epoch whenever the collector asks would make every write in flight rewrite its chunk. The shard first
starts a new epoch, and raises the minimum to it at a query that comes 8 s later or more. Gateways use an epoch for at
most 4 s after fetching it. In the simulation, 40 overwrites one second apart with the collector running caused no
rewrite (`OverwrittenChunkIsCollectedAndWritersAreNotDisturbed`).

The planted bug `file.accept_stale_epoch` fails `CommitAfterCollectorFoundNoReferenceIsRefused`.
