# Sending to the leader against forwarding

## Problem

Each session used one lane of one node, which forwarded. With 3 nodes of 4 lanes, 11 of 12 requests took a second hop:
two more encodings, TLS records and wakeups. At 100,000 operations/s a `peak` operation waited 1.8 to 2.4 ms.

## Options

| | Forwarding | Direct |
|---|---|---|
| Connections per client, 3 nodes | 1 | 12 |
| The same, 48 nodes | 1 | 192 |
| Connections per node with 9,500 clients (computed) | 198 on 48 nodes | 38,000, or 840 MB, at any size |
| Reads of a hot inode that reach its leader | one per lane and round | all |
| Server CPU per `peak` operation, us | 44, 42, 37 | 29, 27, 24 |
| `peak` p50 / p99 at 100,000/s, ms | 2.3 / 19, 2.4 / 20, 1.8 / 22 | 0.76 / 3.6, 0.71 / 4.5, 0.74 / 4.8 |

The measured rows compare 608b612 with 83c4e6f on a quiet 32-core machine, with 8 clients of 500 sessions each. Three
smaller changes lie between those commits too (metadata-speed.md).

## Choice: both, by request rate

Neither path can be removed. A direct request is an ordinary request to a gateway that happens to run on the leader's lane,
so a wrong guess is forwarded, and failover is unchanged. A client starts by forwarding, and turns direct once it sends 32
requests in one second per lane of the cluster. A render worker at the studio's average of 26 requests/s keeps one
connection; a busy mount or a benchmark client gets the short path. A client does not turn back, because idle connections
are not closed.

The first rule (0752318) was "direct if the cluster has at most 32 lanes, or as many as the client has sessions". It gave
every idle mount of a small cluster a connection to every lane: 96,000 for 8,000 clients of three nodes (computed).

**Split directories.** The client fetches the layout of a directory after 32 requests to it, and again at most every 256,
or every 32 while it changes an unsplit directory quickly ([directory-splits.md](../design/directory-splits.md#the-stall-of-a-split)).
It needs the name hash key for this. The key lets a holder of client credentials search for colliding names offline; a
full bucket takes 8 names with the same 60 bits. Users of a mount do not see the key.

**No query to the previous owner.** A session's first request to each partition asked the previous owner for a request
record (request-records.md): 184,000 reads at one shard for 8,000 sessions and 24 partitions. If the client knew from a
committed layout that a shard owned the name before it first sent the request, no earlier owner can have run it.
`RequestId::prior_owner` says so. Its gain was not measured apart from direct routing.

## Changes after the runs on 48 machines

[Those runs](separate-machines.md) showed three delays. The gains were measured together, except where stated.

- **Forwarding kept itself going.** Turning direct took 3,072 requests in one second, which a client whose requests wait for
  96 x 96 new connections between lanes does not reach. A cold cluster served 56,000 to 190,000 of 250,000 requests in its first
  second, and operations waited for 1 to 4 s. A client with a session per lane has most connections anyway, so it now starts
  direct: 242,000 to 246,000 in the first second.
- **A split of a little-used directory was noticed after 256 requests**, 35 s for a shot. The inode number of a new file names
  the shard of its entry, so a wrong prediction now fetches the layout at once.
- **A moved leader was noticed after 128 requests per shard**, 10 s at that load. It is now 16.
