# The speed of the metadata path

All rates are from a quiet 32-core VM that runs three nodes of four metadata lanes and the clients, with default options,
three copies and TLS: `scripts/benchmark WORKLOAD --sessions N --duration 4`, on 8 clients. Four seconds include the
first split of the hot directory but little compaction, so they overstate what a long run sustains. CPU is the servers'
sum. "Busy machine" marks pairs that ran side by side at a load average near 80, where only the ratio means something.

## Results

| Three runs each | Goal | 608b612 | 7922bcd |
|---|---|---|---|
| `hot-create`, 8,000 sessions, 1000/s | 160 | 146, 212, 214 | 242, 239, 258 |
| CPU per create, us | 60 | 88, 73, 71 | 58, 60, 58 |
| `hot-publish`, 8,000 sessions, 1000/s | 50 | 37, 47, 51 | 60, 57, 58 |
| `move`, 2,000 sessions, 1000/s | 20 | 13, 13, 12 (at 83c4e6f) | 29, 24, 32 |
| `move`, 512 sessions, 1000/s | | | 18, 21, 19 |
| `peak`, 4,000 sessions, 1000/s | | 300, 328, 373 | 460, 522, 550 |
| CPU per `peak` operation, us | 20, missed | 44, 42, 37 | 29, 26, 25 |
| Publish p99 at `peak --rate 100000`, ms | about 4, missed | 49, 37, 30 | 13, 19, 11 |
| Publish p50 / p99 at `--rate 250000`, ms | | | 6.1 / 95, 5.9 / 22, 6.1 / 18 |
| `render`, 128 sessions, tasks/s | | | 598, 620, 636 |

## Roofline

A loopback round trip is 0.14 ms and a sync 0.2 ms.

| | Serial round trips | Serial syncs | Log entries | Floor |
|---|---|---|---|---|
| Read | 2 (client, ReadIndex) | 0 | 0 | 0.3 ms |
| Create | 2 | 1 | 1, of 4 rows | 0.5 ms |
| Publish in one shard | 6 | 3 | 3 | 1.4 ms; 2 ms if each sync waits for one in progress |
| Directory move | 5 | 2 | 6 | 1.1 ms |

The work per operation, counted from the code, with direct routing and nothing batched. Under load one packet, system
call or sync serves many operations.

| | Packets with data | System calls, all processes | Syncs | RocksDB puts | Server CPU, measured |
|---|---|---|---|---|---|
| Read of attributes, a name or an inline file | 4 | 12 | 0 | 0 | About 20 us at saturation, by subtraction from `peak` |
| Create | 6 | About 35 | 3 | 2 per replica | 58 to 71 us at saturation; 800 us alone, mostly wake-ups |
| Small publish in one shard | 18 | About 105 | 9 | About 3 per replica | Not measured apart |
| Launch of 200 lookups, leased | 0 | 0 | 0 | 0 | 0 |
| The same without leases | 800 to 1,600 | 2,400 to 4,800 | 0 | 0 | 200 reads; a floor of 60 ms |

A message is copied 8 times per hop: by the encoder, into a TLS record, by the cipher, into the output buffer, twice by the
kernel, by the cipher again, and into its frame. All of `memmove` is 3% to 4% of the profile.

## Each change

| Change | Its own gain |
|---|---|
| `-DNDEBUG` for Abseil and Boost | CPU per create 131 to 123, and 121 to 112 (busy machine) |
| Direct routing (direct-routing.md), epoll without Asio, static RocksDB | Measured together: CPU per create 117 to 76, per `peak` operation 82 to 46 (busy machine). Static linking removes `__tls_get_addr` and the PLT, 1% to 6% of the earlier profiles |
| Ancestors validated without intents | CPU per move 1,520 to 1,334 (busy machine) |
| Then only the stale pointer evicted, and moving ancestors locked | 1,563 to 765 for both changes (busy machine); 1,000 to 450 on the quiet one |
| ReadIndex to just a quorum | CPU at 100,000/s: 118, 113, 118 to 110, 104, 112 us, other commits included. No gain in latency: p99 5.0, 5.2, 2.9 against 4.7, 7.5, 3.9 ms. Kept because it halves the packets of reads, the scarce resource between machines. Its price: a lone read can wait two ticks when the follower that it asked has just failed |
| Keys inside cached rows, XXH3 block checksums | Below the noise |

**Moves.** A move's ancestors lie on about a dozen shards, and each logged an intent and its resolution. Now such a shard
only validates, after the move holds its other locks. Comparing values would be wrong there: the shards validate at
different instants, so the pointers need never have held together. Comparing change counters proves that each pointer was
unchanged from its read to its validation, and so at the instant when all locks were held.

The wrong guess was that the log entries were the main cost. Retries were: each one read all ancestors again, serially, and
by then a nested shot had moved again. Late validation made that starvation worse, so a pointer that has changed in the
last 10 s is locked as before.

## False elections under overload

`hot-publish` with 16,000 sessions on the busy machine lost leaders, all shards of a lane at a time. A loop iteration handled
everything that it had read from every connection, thousands of requests, and sent no heartbeat meanwhile. A connection now
delivers 64 frames per iteration. Side by side, twice:

| | Publishes/s | Leaders, polled every 2 s |
|---|---|---|
| Unbounded | 4,641 and 71 | changed at almost every poll; once only 6 of 24 shards had one |
| 64 frames | 16,422 and 21,762 | never changed |

This change is later than the results above, and its effect on a quiet machine was not measured. On the busy one it cut the
CPU per `peak` operation from 53 to 44 us in one pair of runs.

## Tried without a clear gain

- jemalloc with huge pages: `peak` 587, 525, 560 against 473, 503, 559 thousand/s, and `hot-create` 253, 285, 242 against
  255, 243, 274. With larger thread caches too: 442, 541, 564 against 460, 522, 550. Not adopted.
- Eight metadata lanes per node: `hot-publish` 71, 68, 74 against 59, 56, 62 thousand/s, for 19% more CPU per publish.
- Small page cache folios or `O_DIRECT` for the log: 187 and 177 us per synced write against 196.

Not tried: ThinLTO, several steps per log entry, and other inline limits.

## The missed goals

**20 us per `peak` operation.** Its 16% of creates cost 9 us at 58 us each. The profile of a saturated cluster is flat: the
kernel 23% (sends 9%, receives 5%, wakeups 6%), TLS 5.5%, jemalloc 5%, row cache lookups 5%, applying to write-back tables
5%, RocksDB 9%, and no other function above 1.5%, many of them coroutine frames that have left the CPU's caches.

**The publish p99.** Below saturation nothing is batched, so an operation costs 110 us at 100,000/s and 51 us at 250,000/s,
and the twelve lanes are busy for most of the time at both. The median publish is then twice its floor of 2 ms.

**The tail.** The first second of a run, in which the hot directory splits, has the longest wait: 41 to 43 ms at 100,000/s
and 190 to 230 ms at 250,000/s, against at most 24 and 55 ms in later seconds. The probable cause, not confirmed: 40,000
creates/s exceed one lane, so a backlog builds until the split, and then passes through that lane again as it is redirected.

[The tail and the lone request](metadata-latency.md) continues from here.
