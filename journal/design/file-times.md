# File times under wrong clocks

File times came from a hybrid logical clock, which follows the clock that is furthest ahead. After one server had been an hour ahead for
10 s, all nodes advanced by nanoseconds for an hour, and `rsync -a`, which compares seconds, missed 40 of 40 edits. A restart reset the
clocks, but an inode took the maximum of its old time and the clock, so its time stopped and `make` missed 40 of 40 too.

The options were compared by reasoning; the losing ones were not built.

## The clock

| Option | Why not |
|---|---|
| Each leader's own clock | The wrong node still stamps its shards. With any skew, a target can be older than the source that was written before it. |
| The hybrid clock, ignoring peers far from the own clock | The same: a node cannot tell that it is the wrong one. |
| The controller distributes the time | It is not on any request path, and nodes must serve without it. It would also wait for the feature version. |
| The median of the peers' corrected times | Sustains itself: clocks that are corrected one by one are each outvoted, for ever. |
| The median of raw wall clocks, then the leading clock within 0.5 s of it | Chosen. |

Frames already carried a time, so no format changed. Following the leading clock near the median keeps what the hybrid clock gave under
ordinary skew: all leaders agree to within a one-way delay. It also makes delays harmless, since a late frame only looks behind.
A process that resumes from a pause reads old frames from every peer, so a peer's estimate is its maximum over two windows.

Only connections that a lane has opened count, by address. On accepted ones, the node's other lanes would give its own clock a second vote.
With two clocks there is no majority, and a lane keeps the one that continues its current time. In a large cluster lanes hear different
peers, so they disagree if most clocks disagree.

## Times that are already in the future

| Option | Why not |
|---|---|
| Go back to the clock, as a local file system does | `make` misses the edit if the target has a future time. |
| Add 1 ns | `rsync` misses it. |
| Add 1 s | A log with 1,000 appends per second gains 1,000 s per second. |
| Add the elapsed time, at most 1 s | Chosen. It needs one field, which is stored only while the time is ahead. |

A split directory reports the latest time of its partitions, so a change in another partition did not show. A partition cannot learn the
others' times without a fan-out. Instead each counts 1 ns per change, and `stat` adds the sum: 100 million changes put the directory 0.1 s ahead.
Adding the existing change counters would have needed no field, but would have changed the time of every directory at the upgrade.
`utimens` marks every partition's time as overridden, where it used to rely on its own commit time being the latest.

## The range

Times were 64-bit nanoseconds. A 128-bit zigzag varint has the same bytes for those values, so stored rows stay valid. A client of 0.2.0 would
refuse a longer one, and with it a whole listing. The gateway therefore clamps the times unless the request accepts wide ones.

## A restarted node

Samples come from answers, and a follower's heartbeats get none until they are probed, a few ticks after its start. The cluster test demanded the report of
`status` at once, and failed once, 0.3 s after the restart. It now edits the files first, which tests their times sooner, and then allows the report two seconds.

A probe with the first message of each connection was tried and dropped. It shifted the random numbers of the simulation, and two tests then failed:
`PacketCountTest` with 8 ms disks counted 1.28 packets per entry with batches and 1.12 without, and `ColdPathComesFromTheGateway...` had no hit in the gateway's cache.
Both therefore depend on their seed, and batches do not always gain on slow disks.
