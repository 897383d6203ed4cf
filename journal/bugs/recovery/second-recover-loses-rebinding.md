# A second `recover` could lose bytes that the first had rebound

**Found by** seed 634,911 of the model `tests/models/chunk_labels.py`. It was not seen in the simulation or on real processes.

**Cause.** A leader fails with an uncommitted rebinding. Its successor chooses another chunk, and the first is collected. A recovery from the former leader
then has an extent that no label or logged plan describes.

**Fix.** The step of a rebinding also logs the original extents, until it is committed. Whatever can replace an original can replace its successor.
Storing them as the `source` of an ordinary rewrite was rejected by reading: `list_needed_parts` would take the other extents of the same chunk for zero-filled holes, and drop them.

**Tests.** The model fails at that seed without its rule `log_rebinding`, and found no violation in 700,000 seeds with it. `RepeatedRebindingTest` checks the choice with and without the logged row.
No test forces the whole sequence on a cluster. A search of 60,000 runs with more recoveries and random choices found no violation even without the rule.

**Cost.** One row per rebound block until its commit. One field of feature version 5.
