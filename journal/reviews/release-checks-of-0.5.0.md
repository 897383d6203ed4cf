# The scripts, seeds and long checks of release 0.5.0

All ran on Linux 7.3, at a load average of 50 to 150 on 32 cores. Unless stated, the executable is fd117094 with link-time optimization. Later commits change only the restoration of zeroed bytes and `revoke-credentials`.

| Check | Result |
|---|---|
| `check-promises --nodes 6 --replicas 5 --seed 7 --rate 1` | Passed |
| `soak --nodes 5 --files 5000 --table-kib 4 --seed 7`, every fault | Passed; 78,764 operations |
| `make run` in a fresh clone of fbadf393 | Passed |
| The testers' 33 scripts of lost data | 32 pass. A mapped store under a lock file still reverts a record. One guest reached its timeout, and passed when it was repeated. |
| Their 24 scripts of wrong answers | 21 pass. The others show known issues: `close` after an eviction over NFS, padding on Linux 6.1, and device memory. |

## The scripts of earlier bugs

Those that did not pass were run on f4194b65 too, except for three documented limits, the known issues of lock limits and `syncfs`, and three timeouts. These differ:

| Script | Here | Explanation |
|---|---|---|
| `nfs_evicted_holder_overwrites.py` | Reports a bug | It expects a new `open` to write before the old descriptors are closed, which the [fence](../bugs/nfs/nfs-former-holder-reopens-file.md) refuses. |
| `snapshot_directory_xattr_is_stale.py` | Reports a bug | It expects no attribute, and NFS now lists `system.nfs4_acl`. |
| `resent_setxattr_runs_twice.py`, `resent_truncate_runs_twice.py` | Invalid | Their first execution does not apply, probably because such a call after an idle time must be repeated. They were not replaced. |
| `damaged_batch_header.py` | Invalid | It finds one batch header where it expects more. f4194b65 gets a report of a bug. |
| `revoked_node_receives_file_data.py` | Invalid | A [new refusal](../bugs/access/worker-name-revokes-server.md) was too wide. It passes on fbadf393. |

The three timeouts are `killed_call_destroys_other_clients_frame.py` and `nfs_false_retry_loses_mkdir.py`, whose guests were slow, and `unreadable_disk_is_refilled.py`.

## Seeds

Seeds 1 to about 4,000 ran on a2f82ce0, and 16 failed.

| Seeds | Message | State |
|---|---|---|
| 1086, 1188, 1629, 1692, 2406, 2646, 2868, 2931 | A new snapshot is stale | [Fixed](../bugs/snapshots/new-snapshot-is-stale.md) |
| 1749, 2057, 2629 | The cluster's writes exhausted a small disk | Open |
| 1848, 2189, 3234, 3300 | Writes to small disks are blocked after 600 s | Open |
| 957 | A `chmod` got `ENOSPC` | Open |
