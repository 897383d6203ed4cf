# Shrinking small files hung a full cluster

**Found by** an independent test of operator tools. A review of all row writes found the extended attributes.

**Symptom.** Three full nodes with 400 MiB disks and `log_reserve_mib = 32` held files of 60 KiB. Truncating each to 50 KiB, punching 4 KiB from each,
or removing a small extended attribute beside one of 60 KiB took the disks to 0 bytes. Calls timed out, also after a restart. The control passed.

**Cause.** These calls write the rest of the row again, but checked the space only if a snapshot had the row. At 0 bytes, no compaction can free the old values.

**Fix.** `check_space_for_rewrite` requires space if more than 256 bytes remain. Without it, a truncation or a hole that reaches the end of the inline data
hides the bytes, which are [trimmed later](trim-exhausts-reserve.md). Other holes and the removal of an attribute get `ENOSPC`.

**Tests.** `*.TruncationWithoutASnapshotRewritesNoInlineData`, `HoleWithoutASnapshotFreesChunksAndRewritesNoInlineData` and
`RemovalOfAnExtendedAttributeRewritesNoLargeValue` failed without the fix. They replace `tests/known_bugs/storage/shrinking_exhausts_reserve.py`, which bc4610e has.

**Cost.** Those errors. Before feature version 3 nothing can be hidden, so such a truncation gets `ENOSPC` too, unless the file has far more data in chunks.

**Other writes without a space check.**

| Rows | Result |
|---|---|
| Inodes, with a tail or a link target, and directory entries | Their copies for a snapshot [can exhaust the reserve](snapshot-copies-exhaust-reserve.md). Without a snapshot, see [compactions](compaction-exceeds-reserve.md). |
| Extent lists after a hole, locks, NFS opens, sessions, request records, directory splits | Only read. Their size follows the present load, or a few dozen bytes per call. |

**Recovery.** Five hung clusters resumed without a restart when each disk grew by 200 MiB, and `fsck` was clean. With 16 and 64 MiB, none accepted writes in all directories within 45 s.
The runbook's 4 GiB is the margin of a large disk, and was not measured.

**Replaced** by [the admission point](../../design/space-admission.md), which paces these writes instead of avoiding them.
