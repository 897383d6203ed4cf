# A surge on very slow servers stopped their service for a while

- **Found by:** a note in [farm-faults.md](../../performance/farm-faults.md#overload), reproduced in the simulation.
- **Symptom:** six nodes that need 600 us per packet served 300 workers, which offered 60 times their rate for 5 s. At 400, 800, 1,200 and 2,000 operations/s, the throughput
  stayed below a tenth of that for another 7 to 20 s. It then rose without intervention. The two lower rates were exceeded again within the 45 s of the run.
- **First trace:** The test's base rate alone has the same effect. Silence timeouts make the gateways discard their routes, and no search finds a leader again. Each second, the nodes send
  about 650 leader polls, 300 probes and 1,100 Raft messages, and few shard requests.
- **Attempts:** polls that outlast a round of the search, with a timeout of 3 s, and then also a doubling wait at the replica. The ninth second served 14 and 40 operations instead of 14, of 800 offered. Neither was kept.
- **Cause:** the control traffic alone used the whole capacity of 10,000 packets per second: about 2,400 Raft batches, 900 polls and 400 probes. It did not depend on the delay, so every node's queue stayed at about 0.8 s.
  A poll needs two round trips within 1 s, so none succeeded, and each started another ReadIndex round.
- **Fix:** heartbeats carry timestamps, and a lane's tick is the median round trip to its peers, between 50 and 200 ms. The lane's silence timeout grows with it. A delay thus lowers the rate of heartbeats, resends and probes.
  The lower median keeps one slow peer from delaying its own replacement, and the shorter of two measurements ignores a pause. Earlier releases send no timestamps, and do not count.

Operations per second, of 800 offered after a surge in the first three seconds. One run each:

| Variant | Seconds 0 to 9 | First second above 400 |
|---|---|---|
| Before | 307, 13, 8, 8, 4, 1, 0, 2, 2, 0 | None of 20 |
| A tick of a fifth of the round trip, and longer polls | 313, 23, 5, 7, 31, 118, 135, 234, 162, 215 | 14 |
| A third, and longer polls | 313, 24, 5, 10, 74, 88, 104, 147, 107, 186 | 13 |
| A half, and longer polls | 313, 25, 5, 19, 92, 110, 251, 206, 261, 315 | 10 |
| The round trip, and longer polls | 323, 49, 81, 155, 707, 1,166, 871, 918, 748, 635 | 4 |
| **The round trip** | 323, 49, 68, 118, 561, 1,286, 897, 1,167, 909, 748 | 4 |

With a third, the queues were empty 1 s after the surge, but the leases had ended meanwhile, and the clients had to fill their caches again. Polls that grew with the timeouts gained nothing, and were not kept.
After 60 times a rate of 400 for 5 s, the service was normal in the first second; before, it was below 80 for the remaining 25 s.

- **Cost:** while most round trips exceed 50 ms, a silent leader is replaced up to four times later. A closed connection still starts an election at once. A heartbeat has two more integers.
- **Remaining:** at 1,200 us per packet and 200 operations per second, the 300 clients are served almost nothing, before and after the change. That was not traced.
- **Tests:** `FarmFaultTest.VerySlowServersKeepServingAfterASurge` was an expected failure. `RoundTripMeterTest` and `TimeoutFactorTest` check the two filters.
