# Erasure coding

## Problem

Three copies of 3 PB are 9 PB of disks. The floor is 1.55 raw bytes per byte of large files, measured on the disks.

## When to encode

Stored data and small writes need a background encoder in any case. The question was whether a large write should also be encoded
before it is acknowledged. Commit 3c34a74 encodes only in the background, and the next commit reverts it.

Twelve servers of 4 cores in six racks and six clients of 8 cores, all separate virtual machines, with about 130 MB/s per link.
The load is `reelfs bench stream` on mounts with frames of 50 MB. The two builds alternated. Every run is listed.

| | On the write path | Only in the background |
|---|---|---|
| One stream, MiB/s | 64, 127, 127 | 111 |
| 24 streams for 5 s, MiB/s | 992, 1,240 | 734, 944 |
| 300 publishes/s of 16 KiB beside frames, after 22 s: p50, p99 in ms | 40, 172 | 71, 467 |
| Those frames: per second, p50 and longest in ms | 2.7, 582, 804 | 3.8, 885, 1,639 |
| The same for 8 s, while one server is paused: publish p99, longest | 967, 1,500 | 1,196, 1,493 |
| Those frames: per second, p50 and longest | 4.0, 737, 2,407 | 4.4, 647, 1,610 |

No run had an error or a wrong answer. The weaknesses of this comparison:

- The runs took twice as long as planned, so only the 24 streams were repeated for both builds, and twice instead of three times.
- The 64 MiB/s was the first run on new machines. Its cause was not found.
- Frames arrive at random, 3 per second on average, and the background build happened to get 40% more in its steady run. Its
  publish latency is therefore overstated.
- The 24 streams ended before the encoder started, which favors the background build.
- The disks were not hard disks.

On one machine, with twelve nodes of two disks and 544 MB of frames from 8.5 to 160 MB, the allocated blocks of the segments per byte were:

| Seconds after the last write | 0 | 30 | 45 | 60 | 40 s after removing 15% |
|---|---|---|---|---|---|
| On the write path | 1.505 | 1.509 | 1.509 | 1.501 | 1.502 |
| Only in the background | 3.001 | 4.501 | 4.501 | 1.501 | 1.502 |

The write path was chosen. It writes 1.5 times a frame instead of 4.5 times, and takes a third more streams. Its cost showed under
the pause, where the longest frame took 2.4 s instead of 1.6 s. With twelve machines every stripe includes the paused one, while three
quarters of the copied chunks do not.

## What a store knows about a fragment

- **A field for the index, in the reference and the location.** Written first, with digests rotated by the index so that a stale
  fragment shows. It allowed one fragment of a stripe per disk, so twelve nodes with one disk each could never have drained one.
- **The index in the group id.** Chosen. A fragment is an ordinary chunk of a group with one member. The index, the collector,
  the scrub and compaction needed no second kind of object, and a fragment of another index has another key.

The checksums of all fragments are in a trailer, and not in the index, where they would add 48 bytes per MiB on flash. A ranged read
relies on the block checksums and needs no second seek. Only repair reads the trailer.

Fragments share their stripe's id. The table of cache loads in progress was still keyed by that id, so for ten minutes main could
return one fragment for another. The first tests had the cache disabled.

## Ends of files, overwrites and dead space

A stripe has any size up to 8 MiB and splits evenly, so the end of a frame needs no padding. The encoder packs a window's extents
without its holes. One rule covers copies, ends, overwrites and truncations: rewrite a window if that frees 4% of its size. The
cost is in one corner: 110 KiB of overwrites in a window that then rests for 15 s cause 12 MiB of writes. A higher threshold would
break the floor.

The first test of overwrites measured twice the expected space. Segments are compacted only when half of them is dead, and a
threshold near the floor would copy 30 bytes to free one. Deleted fragments now become holes. Fragments also have their own segments,
since the copies that they replace die within a minute. The holes that are pending at a crash, at most 15 s of deletions, are left to
compaction.

## Faults

Of 1,500 seeds with the workloads `frame`, `content` and `append`, 558 wrote stripes, 343 decoded a read, 168 rebuilt a fragment and 22
acknowledged an incomplete stripe. None failed. Three planted bugs are found. A fourth, which acknowledged a client's stripe with
too few fragments, was not found within 100 s and was removed: the writer avoids groups with failed members, so several have to
fail during the write. `StripeClientTest` checks that rule directly.

## Refusing a write to a full cluster

The 2 s of each `ENOSPC` were not spent in the chunk writer, but in the shard's wait for a report that is newer than the request
([full-disks.md](full-disks.md)). Remembering a confirmed shortage would refuse writes after space has returned. The shard now asks the
controller, which has every node measure its disks, once for all waiting requests. In the simulation, a refused write and a refused create
together take less than 100 ms. If a node does not answer, the reports decide as before.
