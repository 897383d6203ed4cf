# A surge on very slow servers stops their service for a while (open)

- **Found by:** a note in [farm-faults.md](../../performance/farm-faults.md#overload), reproduced in the simulation.
- **Symptom:** six nodes that need 600 us per packet served 300 workers, which offered 60 times their rate for 5 s. At 400, 800, 1,200 and 2,000 operations/s, the throughput
  stayed below a tenth of that for another 7 to 20 s. It then rose without intervention. The two lower rates were exceeded again within the 45 s of the run.
- **Cause:** partly traced. The test's base rate alone has the same effect. Silence timeouts make the gateways discard their routes, and no search finds a leader again. Each second, the nodes send
  about 650 leader polls, 300 probes and 1,100 Raft messages, and few shard requests.
- **Attempts:** polls that outlast a round of the search, with a timeout of 3 s, and then also a doubling wait at the replica. The ninth second served 14 and 40 operations instead of 14, of 800 offered. Neither was kept.
- **Test:** `FarmFaultTest.KnownIssueVerySlowServersKeepServingAfterASurge` expects the failure.
