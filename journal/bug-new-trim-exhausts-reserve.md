# Trimming truncated inline rows exhausts the reserve (open)

**Found by** the independent retest of ef850b8, which caused it.

**Symptom.** In a full cluster with a snapshot, files of 60 KiB were truncated to 50 KiB. After the snapshot's deletion every disk had 0 bytes, and reads and removals hung, also after a restart.
That happened in 2 of 2 runs with `log_reserve_mib = 64`.

**Cause** (from reading). `trim_inline_row` rewrites every such row without a check of the space for the new row.

**Fix.** None was tried.

**Test.** `tests/known_bugs/storage/trim_exhausts_reserve.py` expects the failure.
