# Five copies in unequal racks had a capacity of 0

- **Found by:** seed 9101339 of the simulation at bc4610e: "writes are blocked 10 s after a double failure".
- **Symptom:** with `--replicas 5`, every create and write waited, although four of five nodes ran and had space.
- **Cause:** the capacity allowed each rack only an equal share of the copies. Racks of three nodes and one then held three of four copies, so the total was 0, and the controller
  sent no summary. The nodes kept their last one for its lifetime of 15 s, and that was from a moment when all disks were full.
- **Fix:** the limits per machine and rack rise until the nodes can hold every copy, as they do in placement. Layouts whose total was not 0 are unchanged, as are all with three copies.
- **Tests:** `CapacityTest.FiveCopiesFitUnequalRacks` and `FiveCopiesFitUnequalMachines` failed without the fix. With it, the seed's log is the same until the first summary, and the calls return.
- **Cost:** such a cluster now returns `ENOSPC` when its smaller rack is full, as others do.
