# Truncated data is not freed while a node is down

**Found by** the independent retest of [the pause of rewrites](../recovery/recover-discards-encoding.md), which caused it.

**Symptom.** With one of five nodes down, the space had not returned after 131 s. Before, it took 36 s.

**Cause** (from reading). The pause also applies to the rewrites that free truncated data.

**Fix.** None. Chunks wholly beyond the new size are freed, so at most one window of 8 MiB per file waits. Its chunks also hold the bytes that the file keeps,
and the absent replica knows those bytes only by these chunks. Three designs were considered, and none was built:

- Rewriting at once and [retaining the old chunks](../recovery/recover-from-hung-replica.md) frees nothing, and adds the new chunks.
- Exempting truncations after the replica's failure makes `recover` lose bytes that no client changed. The leader also cannot prove that a replica lacks an entry.
- Freeing part of a chunk under its old id would be safe, but changes the formats of segments, checksums and stripes, and their repair.

The delay is therefore the cost of that fix.

**Test.** `tests/known_bugs/recovery/truncated_space_waits_for_dead_node.py` expects the failure.

**Fixed from feature version 4** by [a new design](../../design/chunk-labels.md). The expected failures named above became regression tests.
