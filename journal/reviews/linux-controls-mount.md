# Controls for the mount's limits that were blamed on Linux

Several known issues had an argument from the kernel's source, but no run on another FUSE file system. The control is libfuse 3.14's `passthrough_ll`,
mounted several times on one tmpfs directory with `timeout=0,flock,default_permissions`, on Linux 7.3 and 6.1.176. Both kernels gave the same results.

| Case | Steps | The control | Verdict |
|---|---|---|---|
| `flock` on a directory | Two mounts lock it exclusively | Both succeed. For a file, the second gets `EAGAIN`. | Linux |
| `RWF_APPEND` | Two mounts open a file, and each appends four bytes | The file has only the second record, also with `cache=never` | Linux |
| A squashed root opens a FIFO | The daemon runs as user 65534. Root calls `openat2` on another user's 0600 FIFO. | Succeeds, also without `default_permissions`. A regular file gives `EACCES`. | Linux |
| A full background queue delays write-back | 20 reads stay unanswered for 3 s, beside `fsync` of another file's mapping | Waits 3.0 and 3.2 s | Linux |
| It delays a directory's rename | The same beside a rename | Takes under 2 ms | Ours. The control does not commit mapped stores before it publishes them, and that commit is the previous row. |
| Removed FIFOs, directories and `O_PATH` descriptors | Another mount removes them; then `fchmod`, or an open through `/proc` | Succeeds, because it holds every inode that the kernel has | Ours |
| A rename onto itself | Beside another mount that keeps exchanging that directory | No `ESTALE` in 5,195 and 1,219 calls | Ours |

A mount that stays read-only, and calls that block after a whole cgroup is killed, were not run: the control neither has exports nor sends notifications.
They follow from our design, and count as ours.

**A wrong result first.** The rename seemed to wait 3 s too. The delayed reads had occupied all ten of the control's threads. Replying from separate threads removed that.

## The remaining limits

The same control, on the same two kernels. One message of its daemon was delayed with `tests/cluster/preload/delayed_message.cpp` where an order had to be forced. Counts are those of 7.3, and then of 6.1.

| Limit | Steps | The control | Argument | Verdict |
|---|---|---|---|---|
| K196, zeros after a remote truncation | One mount reads and appends for 10 s, while another truncates 60 times per second | Zeros in 1,318 of 239,498 and 367 of 9,787 reads | The kernel sets the size after an append from the call's first offset | Linux. The wait of 2 s is our guard. |
| K202, a check of an old mode | A `chmod` elsewhere, then `access`, beside two processes in `futimens` | Wrong in 297 of 93,854 and 118 of 4,130 calls; in none of 51,859 and 18,779 without those processes | The kernel applies the reply to a setattr whenever its caller runs, and ignores a getattr that overlapped it | Linux. The limit of 5 s is our guard. |
| K206, groups of an uninspectable caller | The daemon has its own PID namespace. One user calls with and without a group. | Both lookups have the same ids and process 0, and `fuse_req_getgroups` fails | Equal requests need opposite answers | Linux, given that the servers check permissions |
| K210, a refusal from two instants | Another mount makes the same rename between the lookups of `RENAME_NOREPLACE` | `EEXIST` | No rename is sent, and [hiding the destination](../bugs/mount-names/rename-refused-by-two-instants.md) makes later checks wrong | Linux. One variant of a guard is untried. |
| K212, `rmdir` disables a moved directory | Another mount moves it and reuses its name after the lookup | A `mkdir` through its descriptor gives `ENOENT`, for any caller | The request has only the name, and without a thread id no lookup can be matched to it | Linux |
| K213, a broken write lease | `flock`, `link`, `rename` and `SEEK_HOLE` beside a lease | No signal | Our daemon opens the file to commit mapped stores | Ours |
| K214, calls after `umount -l` | A remote truncation, then `flock` and a read | The lock succeeds, and the read has the right 100 bytes | The control accepts the race of K215; our guard needs the mount point | Ours |
| K215, `stat` waits for a starved caller | The file grows and gets a mapped store while the reply to `fchmod` is delayed | `stat` gives 8,192, the kernel's size then falls to 4,096, and the synced store is lost | A daemon can only wait for that caller, or accept the loss | Linux; the wait replaces the loss |
| K217, inotify | Each mount creates a file | Only the local one is reported | FUSE has no notification of a create | Linux |
| K217, SQLite's WAL mode | Two mounts insert ten rows each | All succeed, and each sees only its ten | The index is a shared mapping, which two kernels do not keep coherent | Linux and SQLite |

The others:

- **K191** (direct I/O into a mapping) and **K193** (a sleeping `stat`) [have controls](../design/stores-to-mappings.md). K191 is Linux's for an open and a change of size, and ours for a lock on another file, which the control ignores.
  K193 is Linux's, but was seen only on 7.3.
- **K208** (two equal renames) has a control with 3,339 winners in 3,000 pairs. It is not impossible: [a fix worked](../bugs/mount-names/111-undecoded-callers.md), and was undone for its hangs. It counts as ours.
- **K216** (Enterprise Linux 8 and 9) has no control, because no such kernel was available. It rests on reading.
- The capabilities and the 64-bit inode numbers of **K217** follow from our design, as the documentation says.
