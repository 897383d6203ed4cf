# Background work that follows changes

## Problem

Each disk's sweep asked the shards about 2,000 chunks per second, which by calculation is about 20,000 requests per second from an idle machine with
12 disks. Reading the code showed four more costs: the scrub began anew at each restart and read in the order of random nonces, every shard logged
the end of every session twice, a damaged header scanned the whole index, and a deletion on any disk flushed the metadata's memtable.
[The figures](../../docs/sizing.md#idle-load) are in the manual. Unless it has a number, an option below was compared by reasoning and not built.

## What the sweep covered

Every stored copy, also a repaired or relocated one, is checked once after it is written. If it is referenced then, its release writes a row later.

| Garbage that only the sweep found | Now |
|---|---|
| The row was erased when one member had answered, and that member's disk was then restored | The row waits for every member that is not dead |
| A forced recovery lost the extent or the row | One check of all chunks when the map's recovery nonce changes |
| Left by release 0.2.0 | The same check at feature version 2 |

One case remains in theory: every member of a group is replaced by a former member that still has the chunk, and every hint of the comparisons in between is lost.

| Option | Why not |
|---|---|
| A slower sweep | 100 requests per second take 10 days per pass, and hide leaks from the tests |
| Verdicts during the scrub | A segment's 256 fragments belong to about as many shards: 300 requests per second |
| Digests per group and shard | Every publish would write another row |
| Rows that wait for dead members too | The queue of a three-node cluster would grow for as long as a node is down |

Each random seed now ends by asking the shards about every stored chunk. 1,060 seeds passed, 300 of them only with restored, lost and unreachable disks and
power cuts. That check found the planted `chunk.restart_forgets_new_chunks` in seed 3 and `chunk.comparison_omits_hints` in seed 58. It missed
`file.drop_unconfirmed_deletion` and `chunk.recheck_deletes_without_verdict` in 100 seeds each, probably because a seed lasts about 35 s and few
segments are durably checked by then. The last three therefore have scripted tests. Two seeds of `ChunkRandomFaultTest` failed without the sweep, because its
model of a shard dropped hints and had no queue.

## Digests

Each disk polled each node: 19.8 of an idle node's 117 requests per second, with one lane. One request per pair of nodes made that 1.6 of 99. The default of two lanes
has 187, of which 184 are heartbeats and probes. Reaching 100 needs a longer heartbeat interval or liveness per node, which was not tried.

A deeper stored tree would multiply the 300,000 bucket rows that a node loads. Slices are computed when a bucket differs, from its 300 rows. The
XOR of two digests identifies the set of chunks by which they differ, so that set is cached under it: the other ten peers and all later rounds need no
listing, and no entry can become stale. Caching "nothing to do" instead would be wrong, since an undecided chunk can be committed later.

## Sessions

A subscription per shard and home shard saves nothing in a farm, where every shard has records of every home shard's sessions. A list of shards from the
client cannot fence a client that has died. So the broadcast stays, and a shard without rows of the session keeps it in memory for up to a minute.
The price: a leader elected in that minute accepts the session's first change until the home shard has answered it.

Forty sessions on 20 shards first took 528 log entries, because the purge committed once per home shard. One commit for all gave 288, which includes
80 for the sessions themselves and an entry that each idle shard logs every 20 s. A shard that is no home shard now logs about two entries for all forty.

The shards that polled were those with a deleted file that stays open. The pause now grows to 30 s, which cut their requests from 0.63 to 0.08 per
node and second on five nodes.

## Scrub and index

A cursor in the index becomes durable only with a flush, which would create a table file per disk and minute. It is in a file on the scrubbed disk instead.
`fsck` still reads everything by default, because a copy that was damaged after the scrub would otherwise give exit code 0.

A row per batch lists a segment's chunks. A row per chunk would need an erasure at each deletion, and the header files do not exist on flash or for
segments that a restart sealed. The indexes of data disks got a second database and not a column family, since a data disk's index may already be older or newer than
everything else. The index of the metadata disk stays with the metadata, where release 0.2.0 expects it.

After a load and a restart, the full node wrote 128 MiB within 20 s. The likely cause is that one flushed file spans the keys of all disks, and is merged
with a whole level. It was not investigated.
