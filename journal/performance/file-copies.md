# The requests of `tar x`, `cp -a` and `rsync`

**Problem.** `tar x` of 1,501 entries took 5,883 ms against MooseFS's 4,882, and `cp -a` 8,848 against 6,654. Both wait for one request at a time.

## Counts

A mount of three nodes copies Python's library: 1,403 files and 95 directories. These are `reelfs_method_requests_total`, and varied by about 1% in three runs.

| | Creates and writes | `setattr` | `listxattr` | Other requests | Sum |
|---|---|---|---|---|---|
| `tar x` before | 2,900 | 4,500 | | 860 | 8,260 |
| With the times in the write | 2,900 | 3,100 | | 860 | 6,860 |
| `cp -a` before | 2,900 | 3,100 | 3,000 | 4,200 | 13,200 |
| With both changes | 2,900 | 1,700 | 200 | 4,200 | 9,000 |
| `rsync -a`, before | 2,900 | 4,500 | | 23,300 | 30,700 |

Times on a machine with a load of 40 to 60 decide nothing. In three alternating runs, `tar x` took 8.9; 7.5; 2.1 s before and 14.6; 2.2; 4.1 s after, and `cp -a` 16.8; 3.8; 11.5 and 15.2; 2.9; 3.3.

## The times in the write

Both programs call `futimens` after the last write, which had to flush that write first. If one request holds all buffered data, it now carries the times, and the shard sets them in the same step.
The write never depends on them: if they are refused or the write fails, the reply says so and the client sends the `setattr` as before, which gives its error.
Only explicit times of the writer's own user are merged, because the write's credentials decide. The change counter advances once, or the mount would take the step for another machine's and drop its pages.

## Extended attributes from the open

`cp -a` lists the attributes of each source twice. The reply to an open says that the file has none. That holds while the current attributes, which a lease usually covers, have the same change counter.
An open from the client's cache has no such flag, and the list is then requested.

## Not built

| Option | Why not |
|---|---|
| A directory's first subdirectories on its own shard | The second commit of `mkdir` is 90 of `tar`'s 6,000. |
| Deferring `fchown` and `fchmod` until the close | They would return before they are durable or visible. |
| `rsync` | It closes before it sets the times. Its 22,000 reads need a [writer's lease](../design/writer-lease.md). |
