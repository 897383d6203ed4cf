# Creates and deletions beyond a hot directory's capacity

**Question.** Why do calls stall for a minute, and for 30 s after the load, when [creates and deletions in one directory exceed the capacity](full-size.md#the-limits)?
No script shows it on one machine, where the load generator and the servers slow each other down. The first cluster has 12 servers and 4 client machines, and grows only if that does not show it.

**Later questions.** Do the fixes end the collapse, and the [storm of handshakes](../bugs/cluster/handshake-storm-outlasts-overload.md)? Does the fix hold on 48 servers, which first showed it?

All machines had 8 cores, and some lost over half of them to their hosts. The clusters started empty. Everything together used 187 core-hours.

## Cause

`hot-create` with 64,000 sessions stalled for 19 and 24 s on 12 servers, while most lanes were half idle. A build logged the attempts of slow calls, and the time before each handler started.

- Each session has one call in flight, so all of them gather at the slowest lane. It serves about 10,000 requests per second, so its queue lasts 6 s.
- After a change of leader or a hedge, requests arrive through gateways, whose calls timed out after 3 s. That was 7,363 of the 7,969 failed attempts in the sample.
- The client sent the request again, to the end of the queue. The leader still ran the first copy, up to 9.8 s after it was sent.
- A hedge that succeeded made the leader's node suspected, and then all calls that waited there were hedged.

With 47 gateways and 16,384 requests on each connection, such a backlog can last over a minute. **Wrong guess:** compaction of tombstones. It took 0.3 to 1.3 cores per node here, which had idle ones.

## Fix

1. A call does not expire while its connection answers earlier calls of the same method.
2. A successful hedge causes no suspicion of a node that answers other requests.

| Option | Result |
|---|---|
| Drop requests that have waited for 3 s | Not built. The oldest survivors finish just after their timeout, and a resent request loses its position. |
| A message that cancels calls | Not built. It would wait behind the requests that it cancels. |
| Extend a call after any success of its shard | Not built. A request that hangs on a disk would never end. |

The load is `hot-create --sessions 64000 --surge-factor 8 --delete-after 10`, so the deletions of the surge last 10 s longer than it. The builds use the preset `dev`, and alternated. The new one also has other fixes of that day.

| Longest stall, s | Before | With 1 | With both |
|---|---|---|---|
| 12 servers, 200,000 creates/s for 25 s, one crash | 10.9 | 14.6 | 4.4 |
| 48 servers, 320,000 for 35 s, three crashes, two servers on two cores | 30.3; 72.7; 32.0 | | 12.6; 25.4; 5.4 |
| The last second with a stall above 1 s there; the deletions end with second 45 | 51; 90; 47 | | 52; 47; 50 |

Fix 1 alone showed no gain in its one run, in which four of 12 nodes were demoted. No run had an error or a wrong answer.
In the first new run on 48 servers, leaders received at most 5% more requests than clients sent, and one lane was 95 to 99% busy.

**Tests.** `QueuedCallTest.CallOutlastsItsTimeoutWhileEarlierCallsAreAnswered` completes 29 of 100 calls without fix 1. Fix 2 has only the runs above.

**Cost.** A call that is not answered can take longer than its timeout to fail, by the time of the earlier calls and up to 1.5 s.

**Remains.** One lane can lead several of the 64 partitions while others lead none, and it then sets the rate of all sessions. The stall of 25.4 s was not traced.

## A rack's failure

One run of the new build on 48 servers: `farm --protocol native` with 9,504 connections, at 125,000 calls/s. A rack of eight was cut off for 8 s, and the longest stall was 1,437 ms.
Without a fault, most seconds had 400 to 900 ms, and the median server lost 1.15 cores to its host.

Before the fault, calls stalled for up to **6.1 s**, around a directory's split that took 1.5 s. That was not traced, and neither was the stall of 8.3 s at full size.

## The backlog after a restart of all nodes

`BacklogOfARestartOfAllNodesEndsWithinFiveSeconds` passed with all of the seeds 0 to 15 before these changes, so [its earlier fix](farm-faults.md#the-backlog-after-a-restart-of-all-nodes) holds.
It passed with the seeds 0 to 8 after them.
