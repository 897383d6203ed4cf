# `status` said `healthy` just after a data disk was unmounted

- **Found by:** the simulation, once it no longer waited 3 s after the loss of a data disk.
- **Symptom:** For up to 2 s after a disk had left its path, `status` was `healthy`, and `disk safe-to-stop` accepted a second disk of the same chunk groups. A script that replaces one disk after another could remove two copies.
- **Cause:** Only a poll read the label. The check of the segment files uses the open directory, which outlives a lazy unmount, and finds nothing on an empty disk.
- **Fix:** An administrator's status request starts the check of each label, and waits for it.
- **Tests:** `DataDiskTest.StatusReportsAnUnmountedDiskAtOnce` failed without the fix, as did the fault `lose_two_data_disks` in 18 of 1,061 seeds.
- **Cost and limits:** One label read per data disk and `status`. For a read that does not return, see [the hung idle disk](hung-idle-disk.md).
