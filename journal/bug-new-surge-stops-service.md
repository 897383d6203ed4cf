# A surge on very slow servers stops their service for a while (open)

- **Found by:** a note in [farm-faults.md](farm-faults.md#overload), reproduced in the simulation.
- **Symptom:** six nodes that need 600 us per packet served 300 workers, which offered 60 times their rate for 5 s. At 400, 800, 1,200 and 2,000 operations/s, the throughput
  stayed below a tenth of that for another 7 to 20 s. It then rose without intervention. The two lower rates were exceeded again within the 45 s of the run.
- **Cause:** not traced. Each client suspected nodes five to eight times and doubled its timeouts about ten times, so reconnections probably still displace the work until the timeouts have grown.
- **Test:** `FarmFaultTest.KnownIssueVerySlowServersKeepServingAfterASurge` expects the failure. No fix was tried.
