# The fault injector formatted an unmounted disk

- **Found by:** seed 9301069 of the simulation with `--workload lock`, which aborted. The servers had no part in it.
- **Cause:** `lose_two_data_disks` replaced a disk that `unmount_data_disk` had taken offline in the same cycle.
- **Fix:** the replacement is online. Only seeds that aborted change.
- **Test:** `reelfs_simulate --seed 9350000 --seed-count 100 --fault unmount_data_disk --fault lose_two_data_disks` had 3 aborts before the fix, and none after it.
