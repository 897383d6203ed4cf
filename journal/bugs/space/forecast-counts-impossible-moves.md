# Writes in a full rack waited for moves that could not happen

**Found by** the independent test of f4194b65 (`storage/full_rack_blocks_writes.py`, `full_node_blocks_writes.py`). A regression from 0.4.0.

**Symptom.** With all nodes in one rack, writes to a full cluster neither succeeded nor failed: for over 80 s with five equal nodes, and over 135 s with one small disk of three.

**Causes**, from reading; both scripts pass with all three changes, which were not measured separately.

| Cause | Fix |
|---|---|
| `ReturningSpace` gave every full disk half of the largest garbage of its rack. | A full disk counts only if one of its members may move to that disk and fits there. Each such member uses up its part of that garbage. |
| The bytes of a leaving member counted as garbage, although its successor was full. | They count only while the successor has space or garbage of its own. |
| Each retry of a waiting write stored a copy on the members with space. Its collection was progress, which renewed the timeout of 60 s. | The writer sends to the members that were full first, and to the others only if those accept, or do not answer in 200 ms. |

Refusing such groups by the controller's disk conditions was rejected [before](waiting-write-fills-last-disk.md), because an outdated condition would block writes.

**Result.** The scripts got `ENOSPC` after 0 s, 2 s and 0.6 s. The first write to a disk that is no longer full takes one more round trip.

**Tests.** `ReturningSpaceTest`, and `ChunkClientTest.RepeatedRefusalsLeaveNoCopiesOnTheOtherMembers`.

The same report's third find, a `close` that waited 2 s for each refused range, had ended when a lost write began to discard the later ones. Its script passed twice before these changes.
