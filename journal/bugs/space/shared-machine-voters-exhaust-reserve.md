# Voters on full nodes used up their reserves

**Found by** the independent test of 016d1c3, the attempt to fix [ENOSPC with five copies in two racks](enospc-with-five-copies-in-two-racks.md). No release had it.

**Symptom.** With two nodes per machine, writes were admitted while voters stayed on two full nodes. Those reached 0 free bytes and stayed stalled after all files were removed, in 2 of 2 runs.

**Cause**, from reading. The capacity allowed four copies in one rack, but the balancer refused a destination on a machine that had a copy.

**Fix.** The commit was undone, because `ENOSPC` leaves the reserves intact.

**Test.** The report's script showed intact reserves on the build before that commit.
