# Client failover, write buffering and listings

## Problem

A call must survive the loss of its node in well under a second, run once, and not turn an overload
into a larger one. A node fails in three ways that look different to a client: its connection
closes, it goes silent, or it answers probes but has lost its quorum and refuses only after 3 s.

## Failover

| Option | Result |
|---|---|
| Resend only after an error | A gateway without quorum costs 3 s. Rejected without building it. |
| Abandon a slow attempt and resend | A request that is slow for a good reason starts again each time. Rejected without building it. |
| Hedge: keep the attempt and add one through another node | Chosen. At most three run at once. |

The hedge delay is 250 ms (500 ms for bulk data) or four times the moving average of the latency,
whichever is longer. With a fixed delay, a cluster that answers everything in 1 s would get every
request three times. In the simulated test with that latency, hedging has stopped after 20 calls.

A node is suspected when its connection fails, or when a later attempt through another node gets a
fast reply. A slow reply proves nothing about the first node, because an election delays all
gateways alike. A suspected node is probed with a read that needs a quorum, and the wait before the
probe doubles, up to 30 s, while the node fails again within 10 s.

Each session ranks the nodes by rendezvous hashing. A dead node's sessions therefore spread evenly,
no other session moves, and they return by themselves; there is no separate rebalancing step.

Bounds that `client_test` checks in virtual time, against scripted servers:

| Fault | Delay of the affected call |
|---|---|
| Node killed during a 20 ms mutation | whole call under 50 ms |
| Node silent | ten calls under 350 ms together |
| Node without quorum | ten calls under 350 ms together |

### What failed

Session creation was first hedged like any other request, on the guess that a spare session is
harmless. A mount test under AddressSanitizer then saw no reclamation for 60 s. A session that nobody
uses never reports, so it blocks every orphan until it expires after 70 s; a simulated test with a
forced hedge shows the same symptom. The request now carries a random creation id, which selects
the home shard and finds the session of an earlier copy.

## Held inodes

A create that opens its file does not know the inode until the reply. While one is in flight, the
session keeps reporting the round that it had when the create was first sent.

The same reasoning closes the gap between a lookup and an open. If the session has reported no
round that it received after it sent the lookup, the inode cannot have been reclaimed, so the open
may accept it without links. The alternative, ESTALE and a new lookup, is retried only once by the
kernel, and so fails under a steady stream of renames.

## Writes

Writes are buffered per inode, not per file, so that two files of one session stay ordered. A
synchronous write is a buffered write followed by a flush, which leaves one code path. When the
client's memory budget is exhausted, a writer waits for its own inode only; a shared wait list would
let one unavailable shard stop every writer.

## Listings

Remembering 10 million (inode, link) pairs in a hash set takes 17 bytes for each of 2^24 slots,
272 MiB (computed). A filter with false positives would drop entries. Inode numbers in a large
directory are dense, so the set stores one 64-bit bitmap per block of inode numbers: 156,250 blocks
for 10 million consecutive inodes. It stops at 1.8 million blocks, 50 MiB. Links beyond that are not
remembered, so one of them that is renamed during the listing may appear under both names.
