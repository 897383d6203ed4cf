# `ENOSPC` with five copies in two racks

**Found by** the simulation, with seed 9503188 at 110e0ef.

**Symptom.** Seven nodes in racks of four and three have `--replicas 5`. Two nodes of the smaller rack are full. Writes get `ENOSPC`, although five nodes in two racks have space. They still do after 120 s.

**Cause.** `DomainSpace` in `controller/capacity.cpp` spreads copies evenly, at most three to a rack. It computes a capacity of 0 unless each rack has two nodes with space.
The simulation expects that four copies in one rack and one in the other suffice, and `get_rack_limit` allows that. Release 0.3.0 has the same formula (from reading).

**Fix.** If an even spread over two racks has no space, one rack may take all copies but one. The planner then adds such chunk groups, and the balancer moves the voters off the full nodes by the same rule.
Without those moves, the admitted changes would use up the full nodes' reserves. Voters return to the second rack when it has space.
A limit of four at all times was rejected: placement spreads evenly while it can, so `df` would promise space that is not used.

**Cost.** `df` falls to 0 and then rises again. Data written afterwards has one copy in the second rack until that has space.

**Tests.** `FullRackTest.FiveCopiesFitWhileOneNodeOfTheSecondRackHasSpace` failed before, and the seed passes.

**Remaining.** One machine never gets four copies. Several nodes on each of two machines therefore still get the error, which
`FullDiskTest.KnownIssueFiveCopiesFitIfOneNodeOfTheSecondRackHasSpace` shows: each of its racks is one machine.
