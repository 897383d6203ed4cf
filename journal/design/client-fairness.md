# Fairness between clients

**Problem.** One client with hundreds of calls in flight made another client's create 20 to 30 times slower. `RequestScheduler` gave the second client
its turn in the next batch, but a batch has 192 requests whatever they cost, and a create waits for one at its gateway, its leader and a follower.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Bound a batch by the time of its handlers' first steps | Misses what runs later: commits, followers' appends, encoding and encryption. |
| Limit a connection's running requests | They can wait for a later request of the same connection, such as the acknowledgement of a recall. |
| Always keep iterations short | A lone import loses the batching, which halves the cost of a request ([measured](../performance/metadata-speed.md)). |
| Let a lane regard every connection with few requests as interactive | A client's other connections would limit its own busiest one, and leaders and followers see only nodes. |
| **Limit the rate by the lane's busy time, while a client reports interactive calls** | Includes every cost on the lane, and cannot deadlock. |

The report takes two spare bits of the frame header, so it adds no frame. It counts only if it arrives 0.5 s after the backlog began, when the
backlogged client's own reports have expired. Every 10 ms, the interval between starts is multiplied by utilization / 0.5, within 0.8 to 1.5.

## Measurements

Three nodes with one metadata lane each, on tmpfs, built with `-O1`, on a busy 32-core machine. One client makes a lookup, a listing and a create every 20 ms, from the
1.5th to the 4.5th second of a flood of 5 s. Three alternating runs; each cell is the create's p50 / p99 in ms.

| Flood | Before | After | Flood's operations, before | After |
|---|---|---|---|---|
| None | 0.90 / 1.1; 0.63 / 0.8; 0.81 / 1.0 | 0.81 / 1.0; 0.56 / 1.8; 0.73 / 1.0 | | |
| 256 listings | 0.78 / 21; 0.69 / 20; 17 / 49 | 0.69 / 2.6; 0.62 / 1.7; 0.58 / 1.7 | 14,200 to 15,900 | 8,500 to 10,200 |
| 2,000 creates and removals | 28 / 54; 16 / 32; 18 / 33 | 0.41 / 1.4; 0.37 / 0.9; 0.39 / 0.8 | 190,000 to 222,000 | 86,000 to 89,000 |
| 1,000 files of 64 KiB | 1.1 / 48; 1.5 / 82; 0.70 / 42 | 0.76 / 13; 0.72 / 2.2; 0.77 / 2.9 | 19,500 to 26,100 | 16,200 to 19,900 |

The median before depends on whether the flood shares a lane with the directory. Medians below the idle one probably come from threads that do not sleep.

In the simulation, a save beside 512 listings takes 1.08 and 1.21 times its idle time at 30 and 300 us per frame, and 12.6 and 58 times without the limit.

**The price.** The flood's counts include 1.5 s without a limit, so while they are limited its creates run at roughly a sixth of their rate. They lose their batches as well
as half of the lane. A target of 0.75 did not return that (92,000 and 89,000), and raised the p99 beside listings to 7 and 14 ms. Alone, the same flood made
109,000, 90,000 and 99,000 in 3 s before, and 100,000, 109,000 and 96,000 after. Saturated `peak` on one and two client loops served 61,000 and 68,000/s before, and
64,000 and 69,000/s after (one run).

## Limits

- A lane that other clients keep more than half busy gives a backlogged connection only its guarantee: one running request, or 500 per second.
  Waits for locks count as requests, so a mount with 16 waiters is backlogged too.
- With three backlogged connections on a lane, none is limited. That protects the capacity of many-process loads, and lets a flood from three connections through.
- Only the lane that receives the flood measures. A forwarded flood can still saturate its leader, and a stream its disks. A congestion bit in responses would carry the first upstream.
- Clients of 0.4.0 and NFS clients report nothing, and NFS floods are not limited.
