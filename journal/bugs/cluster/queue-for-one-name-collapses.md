# A queue of thousands of changes for one name or inode stopped draining

**Found by** an independent tester (a model) at f4194b65. Of 8,000 NFS clients that each renamed a file over one name, 311 to 930 had finished after 90 s. Appends to one file fell from 5,100 to 32 per second.

**Causes.**

1. `LockHolder::find_blocker` visited every claimant of a key, and `release_locks` searched them. Each waiter is resent every 2 s, so the lane did little else.
2. `SlotEpochDirectory` scanned all NFS sessions of its node for each new connection.
3. An append that found its file's tail full stored its own chunk. Each such extent made the next write of the block slower, so the tail was full more often. This showed only after the first fix.

**Fixes.** The claimants of a key are in trees by age, and the intents in one by number. A new connection examines two sessions. A small append waits in a queue for the move of a full tail, and stores a chunk only after 250 ms at its head.

Calls per second of library sessions in a closed loop. Five nodes and the load shared four cores of a busy machine. Each figure is one run of 8 s.

| | 64 sessions | 8,000 sessions | Elections with 8,000 |
|---|---|---|---|
| Replacements of one name, before | 314 | 43 | 0 |
| After | 319 | 236; 179 in the second half | 0 |
| Appends of 100 bytes, before | 7,460 | 308 | 2 |
| With the trees | not run | 1,528 | 0 |
| Also with the queue for the tail, in a development build | 8,074 | 5,571 | 0 |

On those cores the tester's script took 28.3 s, and its control 16.6 s.

| Option | Result |
|---|---|
| One tree for all keys | Not built. Every uncontended change would search it about 20 times. |
| Refuse at once beyond a queue length | Not built. Gateways resend within 100 ms, which is 20 times the present rate of resends. |
| Wake all blocked appends after each move, as after a compaction | Not built. Each move admits 160 appends of 100 bytes, and would wake 8,000. |
| Keep an NFS connection open while its shard answers with conflicts | Not built. It would let a killed request apply later. |

**Wrong guess.** A closed loop of 8,000 replacements that had not drained after 50 s looked like another collapse. At 156 per second it needs that long.

**Tests.** `LockTableTest.VisitsPerWaiterAreLogarithmicInTheQueueLength`, `SlotEpochDirectoryTest.NewSessionVisitsAConstantNumberOfEntries` and `DataPathTest.BurstOfSmallAppendsSharesChunks` count steps.
They were not run without the fixes; the first two use counters that came with them.

**Cost.** One more lock and step for each small append. If no chunk can be written, an append to a full tail fails 250 ms later.

**Remains.** A replacement across shards holds the name's queue for two commits. Resends cost time in proportion to the queue, and an NFS client reconnects for each, about every 3.5 s.
With 100 runnable threads on 32 cores, 3,175 of the tester's 8,000 renames finished in 90 s, against 315 before, while the control made 176 per second.
