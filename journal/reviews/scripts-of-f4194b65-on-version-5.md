# The reproduction scripts of f4194b65, run on 2c1870f8

Commit 2c1870f8 added the kernel cache, ACLs, quotas, the trash, import and mount restarts to f4194b65. Independent testers (models) had written 76 scripts against f4194b65.
Each ran once on the release build of 2c1870f8, at a load average of 50 to 140 on 32 cores, and in a PID namespace, which turns the kernel cache off.

| Result | Scripts |
|---|---|
| Still shows its bug | 71 |
| Passes | `failed_lock_attempt_lifts_fence.py`, `link_inside_export_gives_exdev.py`, `nfs_open_time_grows_with_links.py` |
| Passes only by its margin | `unlock_opens_every_file.py`: 678 ms beside 2,000 open files, and 76 ms without them |
| Invalid | `chmod_of_wide_directory_stalls_lane.py` reached its timeout |

That commit also keeps the destination of an NFS rename between exports (`nfs_rename_between_exports_deletes_destination.py`), fences the holders of shared locks, and
ends the hang of `LockHolderIsListedAndEvictionReleasesItsLock`. The changelog lists its other fixes.
