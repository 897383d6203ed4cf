# Truncated data is not freed while a node is down (open)

**Found by** the independent retest of [the pause of rewrites](bug-new-recover-discards-encoding.md), which caused it.

**Symptom.** With one of five nodes down, the space had not returned after 131 s. Before, it took 36 s.

**Cause** (from reading). The pause also applies to the rewrites that free truncated data.

**Fix.** None was tried. The pause stays, because it prevents a loss of data.

**Test.** `tests/known_bugs/recovery/truncated_space_waits_for_dead_node.py` expects the failure.
