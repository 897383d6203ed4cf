# Leads in storage that remain unreproduced

The independent tests of redundancy, stress and the operator's tools listed these from reading. None was run.

| Lead | Result of reading the code again |
|---|---|
| The encoder scans only if the number of unsafe groups grows | Still so. One group must recover in the same map in which another becomes unsafe. `status` names that group's spread. |
| A hung read of a disk's label blocks the only thread of its path | Still so. The disk's replacement at that path is not noticed until the read returns or the node restarts. |
| `fsck` omits the chunks of open, unlinked files | Still so, because they may be collected during the check. |
| A `fallocate` larger than the available space waits while the controller is down | Still so. It gets no wrong answer. |

Not examined: background steps above 12 MiB, unlimited extents from hole punches, and the memory of row scans.

Two scripted tests failed in a build whose status request ran one more work item per data disk, which changes the random schedule. Neither cause was traced:

- `FullRackTest.ClientWritesThroughoutARebuildThatDoesNotFitItsRack` got `ENOSPC` ("the cluster has 0 bytes available").
- `HandoverTest.HealthyClusterSurvivesARackAfterAnotherHasReturned` restored three copies after the rack had returned, where it expects none.
