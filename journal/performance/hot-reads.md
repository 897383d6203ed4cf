# Hot reads: a congestion collapse, and reads that all went to the leader

All runs were on one 32-core machine that was busy with other work.

## The run that never finished

One `hot-read` run of 8,000 sessions on three separate machines did not end, and its servers had grown large. It never
happened on loopback, which is too fast. It happens every time in a network namespace whose loopback device is limited with
`tc qdisc add dev lo root tbf rate RATE burst 256kb limit QUEUE`.

A dropped segment silences a TCP connection for 200 ms or more. The client took 250 ms of silence for a failure, and sent
all reads of that connection again through another node. Slow reads were hedged as well. A server answers a request whether
or not the client still waits for it, so each round added hundreds of megabytes of useless replies in front of the useful
ones, which caused more drops. The earlier guess, unreserved response memory for administrators, was wrong: the build with
that change collapses too.

`hot-read --sessions 8000 --duration 6 --no-cache`, one run each. Seconds until the program ended, and the largest server's
peak memory in MiB:

| Window per connection | Silence timeout for file data | 1 Gbit/s, queue of 2 MB, 8 loops | 2 Gbit/s, 500 kB, 24 loops |
|---|---|---|---|
| None (before) | 250 ms | stopped at 50; 1,057 | stopped at 50; 2,647 |
| None | 1 s | stopped at 40; 958 | stopped at 40; 1,447 |
| 8 MiB | 250 ms | 31; 368 | stopped at 40; 1,616 |
| 8 MiB | 500 ms | 23; 250 | 25; 654 |
| 8 MiB | 1 s | 18; 141 | 15; 266 |
| 2 MiB | 1 s | 15; 85 | 12; 123 |
| 8 MiB, hedges never wait (chosen) | 1 s | 16; 130 | 15; 315 |

Neither change suffices alone. The runs cannot end at 6 s: nearly all sessions are then waiting for 128 KiB, which is 8 s of
traffic at 1 Gbit/s. A window of 2 MiB does best here, but would limit one connection to two blocks per round trip.

The window counts a request until its reply arrives, even if it was cancelled. Its first version still sent every read three
times in the simulated test (1,178 requests for 400 reads), because the hedges queued in the same order as their originals
and were sent in step with them. A hedge is now skipped while its connection's window is full.

The price: a transfer through a silent node is now hedged after 500 ms, where it used to fail after 250 ms. With full windows
it waits for 1 s.

## Direct routing undid the merging of reads

Gateways merge concurrent reads of one key, so the leader sees one read per lane and round. But a client that
[routes directly](direct-routing.md) sent every read to the leader's lane, and never turned back. On 12 nodes, the busiest
node got 2.4 times the mean and one node almost nothing.

The client now counts its recent reads by key, in 1,024 hashed counters, and by the lane of their leader. Once a lane has 1.25
times an even share, the popular reads for that lane go to the sessions' own gateways. Other reads stay direct, because a
gateway could not merge them with anything.

The first rule (7456c49) forwarded a key that by itself exceeded one lane's share. Several smaller keys, such as the
components of one path, still fell on one lane. Rejected without building them: merging reads inside the client, which helps
only a load generator whose sessions share a client; and a threshold on concurrent reads, which thousands of single-threaded
clients never reach.

`hot-read --sessions 8000 --no-cache --walk-paths --texture-size 4KiB`, one lane per node, data on tmpfs, runs of 2 s. A read
is about 13 requests. The rates are mostly noise from the other load; the requests of the busiest node, as a multiple of the
mean, are not.

| Nodes | Always direct | First rule | Chosen rule |
|---|---|---|---|
| 3, thousand reads/s | 26 | 29; 29; 28 | 28 |
| 6 | 43 | 45; 26; 25; 26; 49 | 37; 53; 40 |
| 12 | 55 | 63; 97; 94; 56; 57; 81 | 69; 53; 68; 44 |
| 3, busiest node | 1.4 | 1.2; 1.2; 1.4 | 1.1 |
| 6 | 1.5 | 1.4; 2.2; 2.1; 2.3; 1.6 | 1.3; 1.2; 1.3 |
| 12 | 2.4 | 1.9; 1.6; 2.1; 2.1; 2.1; 2.0 | 1.4; 1.5; 1.4; 1.6 |

The chosen rule is more even, but no gain in rate over the first was shown.

## Chunks

Large reads needed no change: they go to the session's gateway, which caches the chunk. With `--texture-size 256KiB`, one data
lane per node and the first rule, one run each:

| Nodes | MiB/s, client cache on | Off | Thousands of requests per node, cache on | CPU per node, lowest to highest |
|---|---|---|---|---|
| 3 | 3,385 | 3,814 | 27 to 39 | 1 : 1.13 |
| 6 | 5,817 | 6,252 | 21 to 27 | 1 : 1.11 |
| 12 | 6,190 | 6,755 | 10 to 15 | 1 : 1.38 |

The ten client loops are the likely limit at 12 nodes. With the client cache on, `--walk-paths --texture-size 4KiB` ran at
19,000, 41,000 and 1,088,000 reads/s: two seconds are too short for a small cluster to fill 8,000 caches.
[Separate machines](separate-machines.md) show the growth without a shared CPU.

## A test that changed

`ClientThatKnowsASplitSavesTheQueryToThePreviousOwner` made its client fetch a layout by looking up one name 64 times. That now
counts as a hot read, which fetches no layout, so the test looks up 64 different names. It injects no fault, and its assertions
are the same.

## A few gateways per key

With 96 lanes, a key of 16,000 reads/s reached each gateway 170 times a second, about once per round trip, so little was merged
and each read cost a second hop. The reads of a key now go to four gateways per even lane share that the key has, and all
clients choose the same ones. `peak` at 250,000/s on 48 machines, one run of 10 s each, in this order:

| Hot reads go to | `getattr` p50, ms | Packets sent or received by the busiest node per second |
|---|---|---|
| The session's gateway | 27 | 28,900 |
| A few gateways (chosen) | 18 | 22,300 |
| The leader | 23 | 40,300 |
| The session's gateway, again | 26 | 30,700 |
