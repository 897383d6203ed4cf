# `ENOSPC` with five copies in two racks

**Found by** the simulation, with seed 9503188 at 110e0ef.

**Symptom.** Seven nodes in racks of four and three have `--replicas 5`. Two nodes of the smaller rack are full. Writes get `ENOSPC`, although five nodes in two racks have space. They still do after 120 s.

**Cause.** `DomainSpace` in `controller/capacity/capacity.cpp` spreads copies evenly, at most three to a rack. It computes a capacity of 0 unless each rack has two nodes with space.
The simulation expects that four copies in one rack and one in the other suffice, and `get_rack_limit` allows that. Release 0.3.0 has the same formula (from reading).

**Fix.** None. Raising the limit to four at all times was rejected without a trial: it changes `df` and the space checks of drains and rebuilds for every such cluster,
and it is not known whether the chunk groups would use the added space.

**Test.** `FullDiskTest.KnownIssueFiveCopiesFitIfOneNodeOfTheSecondRackHasSpace`, whose failure domains are two machines. There is no `ENOSPC` with one full node in each rack, or with three replicas.

**Failed attempt.** 016d1c3 raised the limit only once an even spread no longer fitted. Voters could then [use up their reserves](shared-machine-voters-exhaust-reserve.md), so it was undone.

**Decision.** The error stays, as a documented placement rule: with four copies in one rack, its loss would leave one. Groups and voters already keep the even spread when a disk fills.
The simulation expected otherwise, and now applies that rule. `FullDiskTest.FiveCopiesNeedTwoNodesWithSpaceInEachOfTwoRacks` checks the error, and that `status` names the rack.
