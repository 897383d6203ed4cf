# Failover storms and overload

## A workload that can see a loss

Earlier storms only published frames. `storm` also keeps one file open per session, and removes its name, so the file is
reclaimed if the handle is lost. A retried create or rename can be right by accident, but an append cannot: one that ran twice
shifts the offset of the next. A lock is shown to exist by another owner's attempt being refused. Locking the range again
would hide a loss. `bench_test` plants each of the three defects.

## Two connections where one would do

The first pause run hung, with the load generator at its limit of 20,000 descriptors. Each client's lease calls and probes
used another lane than its session, so a failover opened two connections to each remaining node. The first session of a client
now shares that lane: 15,000 descriptors at the peak, and fewer TLS handshakes in the storm. A client that cannot open a
socket still waits without a message, as for any unreachable node.

## Storms

Three nodes and the load generator on one machine, beside compilers and other clusters. 3,000 sessions on node 1, each on its
own connection, ran 4,000 operations/s of six calls each. A pause or partition lasted 5 s. No run had an error or a wrong
answer.

| Fault | Longest wait for one call, ms | Slowest operation, ms |
|---|---|---|
| Kill | 786; 251; 257; 189 | 933; 277; 359; 199 |
| Pause | 717; 850; 686 | 842; 1,317; 721 |
| Partition | 768; 581 | 885; 591 |

The first run of each fault was of an earlier build, on a busier machine. One kill in a closed loop, with a call of every
session in flight, had a longest wait of 495 ms at 15,200 operations/s.

**Elections.** The first runs had exactly 8, one for each shard that node 1 led, and 8 more when it returned. Later builds
also hand a shard from the winner to its planned successor, which the counter of won elections includes. The script therefore
compares terms. The 16 shards that node 1 did not lead had no new term in any of the four runs that counted them. Its own 8 had
13 and 12 after a kill, against 14 in a control run with 3 sessions, and 18 and 19 after a pause and a partition, of which 8
are the return.

`render --sessions 200 --rate 60`, whose large transfers are [hedged later](hot-reads.md), stalled for 875 and 892 ms in a
pause, and 76 ms after a kill.

## Twice the load

Three nodes with one lane of each kind. A closed loop gave the capacity, and an open loop then asked for twice that, with enough
sessions to keep a backlog at the servers. There was no error and no election.

| Load | Capacity | Served under overload | Largest server, MiB |
|---|---|---|---|
| `peak`, 30,000 sessions, 16 s | 120,000/s | 83,000/s, between 59,000 and 131,000 per second | 215 at 2 s, then 239 to 264 |
| The same, a later build, 12 s | 97,000/s before, 103,000/s after | 119,000/s | 121 at 2 s, rising to 247 |
| Frames of 2 MiB, 2,000 sessions, 8 s | 206/s | 178/s until the backlog was gone | 132 to 172 |

The two `peak` rows differ by more than any effect of the overload, because the machine's other load changed.
