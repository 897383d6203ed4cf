# `fsck` reports a lost chunk as degraded (open)

**Found by** the independent retest of ef850b8, which caused it.

**Symptom.** With three copies that are corrupt in the same blocks, the runbook's selection of `unreadable_chunk` missed the file in 2 of 2 runs.

**Cause** (from reading). `check_copies` assumes that corrupt copies can be combined, because their reports name no blocks.

**Fix.** None.

**Test.** `tests/known_bugs/storage/fsck_omits_lost_file.py` expects the failure.

**Attempt.** Asking the holders for their readable blocks passed the script. It needs a new request, and was not merged for lack of a retest.
