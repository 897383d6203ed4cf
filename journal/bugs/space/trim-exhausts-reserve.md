# Trimming truncated inline rows exhausted the reserve

**Found by** the independent retest of ef850b8, which caused it.

**Symptom.** In a full cluster with a snapshot, files of 60 KiB were truncated to 50 KiB. After the snapshot's deletion, or after each disk had grown by 60 MiB,
the disks had 0 bytes, and reads and removals hung, also after a restart.

**Cause.** `trim_inline_row` rewrote every such row without a check of the space for the new row. Only a later compaction frees the old one.

**Fix.** A trim that keeps more than 256 bytes needs available space, like a write. That alone was not enough: each shard started 64 trims at once, which all passed the check.
When an eighth of the files were removed from disks of 400 MiB, their margin fell from 78 to 7 MiB. A shard now trims one row at a time, and it fell to 64 MiB (one run each).

**Tests.** `FullClusterSnapshotTest.TruncatedInlineRowIsRewrittenOnlyWithAvailableSpace` and `TruncatedInlineRowsAreRewrittenSequentially` failed without the fix.
They replace `tests/known_bugs/storage/trim_exhausts_reserve.py`, which bc4610e has.

**Cost.** The truncated bytes stay allocated while the cluster is full (`KnownIssueTruncationToNonzeroSizeFreesInlineData`).

**A content mismatch** appeared in one earlier run of the script with `ACTION=grow`. It did not recur in four such runs with the space check, of which one compared every file
and its snapshot; a run of bc4610e hung before its comparison. The script reports a mismatch also if a truncation has failed or timed out. That this happened is not established.

**Replaced** by [the admission point](../../design/space-admission.md), which paces these writes instead of avoiding them.
