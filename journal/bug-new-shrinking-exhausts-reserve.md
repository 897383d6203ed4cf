# Shrinking small files hangs a full cluster (open)

**Found by** an independent test of operator tools.

**Symptom.** Three full nodes with 400 MiB disks and `log_reserve_mib = 32` held files of 60 KiB. Truncating each to 50 KiB, or punching 4 KiB from each,
took every disk to 0 bytes, in one run each. Calls timed out, also after a restart. No control ran, nor the default reserve or 1634120.

**Cause** (from reading). `prepare_inline_truncation` and `allocate_range` call only `check_space_for_history`, which admits the rewrite if no snapshot has the row.

**Fix.** None was tried. A call of `check_available_space` in `trim_inline_row` would cover only the deletion of a snapshot.

**Test.** `tests/known_bugs/storage/shrinking_exhausts_reserve.py` with `ACTION=truncate` or `punch`. CI does not run it.
