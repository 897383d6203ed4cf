# A lock call took 15 s, and calls stalled for 11 s (open)

- **Found by:** seeds 7300446 and 395 of the simulation, in builds that were not kept. A seed replays only with its binary, and both pass at bc4610e. So neither was traced.
- **A similar seed:** in 9211129 at a35c2d8, an NFS rename was pending for 14.8 s while the cluster served. The test client doubles its silence timeout up to 16 s, and a power cut of all nodes had raised it.
  Its last two waits were 5.12 and 10.24 s, the second while one node was down. The next resend was answered within 0.2 s. The check's limit is 10 s, so that client can exceed it by itself.
  A change that stops the workloads' doubling at 4 s was written, but not adopted. The client's timeout and the check's limit are unchanged, so other seeds can fail in the same way.
- **Seed 9505078 at 110e0ef** has the same cause. Two NFS calls were pending for 10.4 s after the outage that ended at 16.2 s. The test client resent them at 14.6 s, just before a power cut of all nodes, and waited 4 s.
  At 18.6 s it resent them to nodes 1 and 4, whose rack had lost power at 16.7 s, and waited 8 s. Other calls succeeded in each of those seconds. The resends at 26.6 s were answered within 6 ms.
- **Reverted attempt** (e3f05e96): the simulation's NFS clients stopped doubling at 5 s, which moves no resend in a call's first 10 s. Seed 9505078 passed, but that changes the test's timing. The seed stays open.
- **Another stall of 15 s** was a [summary of a full cluster](../space/no-capacity-in-unequal-racks.md), and is fixed. Nothing shows which cause the first two seeds had.
